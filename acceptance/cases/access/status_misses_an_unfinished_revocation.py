"""B1885: a token is revoked at the replica alone, and `peerlog status` does not say that the primary still takes it.

In the control the primary runs, and is the one that is told.
"""

from _access import CONTROL, conclude
from _revocations import revoke_at_one_copy
from world import World, eventually


def is_reported(w: World) -> bool:
    status = w.cli("status", "--format", "json", "--cluster", w.c, "--at", "x", must=False)
    return "revocation_unfinished" in status.stdout


with World() as w:
    token = revoke_at_one_copy(w, is_primary_down=not CONTROL)
    before = is_reported(w)
    if not eventually(lambda: w.http("n0", "x", "DELETE", f"/tokens/{token['id']}")[0] == 200, 60):
        raise RuntimeError("the primary confirms no revocation")
    got = [before, is_reported(w)]
    conclude("a problem only until the primary is told", got, got == [not CONTROL, False])
