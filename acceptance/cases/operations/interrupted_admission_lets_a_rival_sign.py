"""B1356: `authority admit` is killed after it has saved the directory, and is run again.

A rival's certificate already names the peer that joins, so `ca.pem` must say that it has never held it.
In the control the command is not killed. No node runs.
"""

import subprocess

from _operations import Site, main


def case(trigger: bool) -> str | None:
    with Site(peers=("rival",)) as w:
        w.cli("member", "request", w.dir("n0"), "--peers", "rival,acme")
        w.cli("authority", "admit", w.auth, w.dir("n0") / "request.pem")
        requests = [w.request(node, "acme") for node in "ab"]
        admit = ["authority", "admit", w.auth, *requests, w.sign("a", "b", peer="acme")]
        before = (w.auth / "directory.txt").read_text()
        for renames in range(1, 9 if trigger else 0):
            kill = ["strace", "-f", "-o", w.top / "trace", "-e", f"inject=rename:signal=KILL:when={renames}"]
            if not subprocess.run([*kill, "-e", "rename", w.launcher, *admit], check=False).returncode:
                raise RuntimeError("the command was not killed")
            if (w.auth / "directory.txt").read_text() != before:
                break
        w.cli(*admit)
        return None if "unplaced-key" in (w.auth / "ca.pem").read_text() else "ca.pem lets the rival sign as acme"


main(case)
