"""B1884: a token is revoked at the replica while the primary is down, and writes when the primary is back.

In the control the primary runs, and is the one that is told.
"""

from _access import CONTROL, conclude
from _revocations import revoke_at_one_copy
from world import World

with World() as w:
    token = revoke_at_one_copy(w, is_primary_down=not CONTROL)
    code, reply = w.http("n0", "x", "POST", "/facts", {"add": {"f": [["late"]]}}, token["token"])
    conclude("401", (code, reply), code == 401)
