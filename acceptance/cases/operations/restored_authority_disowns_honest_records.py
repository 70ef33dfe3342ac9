"""B1841: after the authority's folder is restored, a peer that joined on existing nodes has its records called forged.

The peer `labs` is put on x's nodes as membership.md says, and signs a record. The administrator restores an earlier
backup, copies a node's directory in, and admits the requests again. In the control the folder is not restored.
"""

import shutil

from _operations import Site, main


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        backup = shutil.copytree(w.auth, w.top / "backup")
        for node in ("n0", "n1"):
            w.cli("member", "request", w.dir(node), "--peers", "x,labs")
            w.cli("authority", "admit", w.auth, w.dir(node) / "request.pem")
            w.install(node, everything=True)
        w.cli("authority", "place", w.auth, w.sign("n0", "n1", peer="labs"))
        w.down()
        for node in ("n0", "n1"):
            w.install(node)
        w.up()
        token = w.cli("owner", "token", w.c / "owners/labs", "--ca", w.auth / "ca.pem").stdout.split()[0]
        w.peers["labs"] = {"owner_token": token}
        w.need("n0", "n1", peer="labs")
        w.rules("n0", peer="labs")
        record, url = w.top / "record.json", f"http://127.0.0.1:{w.port['n0']}"
        w.cli("query", "?- f(K).", "--record", record, "--url", url, "--at", "labs", "--token", token)
        w.cli("verify", "--offline", "--ca", w.auth / "ca.pem", record)
        if trigger:
            shutil.rmtree(w.auth)
            shutil.copytree(backup, w.auth)
            shutil.copy(w.dir("n0") / "directory.txt", w.auth)
        for node in ("n0", "n1"):
            w.cli("authority", "admit", w.auth, w.dir(node) / "request.pem")
        done = w.cli("verify", "--offline", "--ca", w.auth / "ca.pem", record, must=False)
        return f"exit code {done.returncode}: {done.stdout}{done.stderr}" if done.returncode else None


main(case)
