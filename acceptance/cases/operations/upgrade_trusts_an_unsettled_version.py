"""B1596: `rules upgrade` exits with 0 while an install of earlier rules is in doubt, which then takes effect.

In the control the replica is back before the upgrade.
"""

import signal

from _operations import Site, main, standard_rules


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        newest = w.cli("rules", "standard").stdout
        w.rules("n0", newest)
        w.procs["n1"].send_signal(signal.SIGSTOP)
        earlier = standard_rules("0.2.0-units").encode()
        code, reply = w.http("n0", "x", "PUT", "/rules?widen=true", earlier, kind="text/plain", timeout=60)
        if code != 503:
            raise RuntimeError(f"the install gave {code} {reply}")
        done = w.show("rules", "upgrade") if trigger else None
        w.procs["n1"].send_signal(signal.SIGCONT)
        w.need("n0", "n1")
        done = done or w.show("rules", "upgrade")
        if done.returncode == 0 and w.at("rules", "get").stdout != newest:
            return "the upgrade exited with 0, and the peer has the earlier rules"
        return None


main(case)
