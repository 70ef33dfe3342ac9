#!/usr/bin/env python3
"""A secret is removed, everything is backed up, and then the past is forgotten. Both machines are killed, and rebuilt from
those backups, while a third node runs on. In the control nothing is forgotten, and the secret must still be there."""

import shutil
import signal
import time

from world import World, conclude, eventually

OWN = ("n0", "n1")


def case(trigger):
    with World(peers=("x", "y"), nodes=3) as w:
        w.start(*w.port)
        w.need(*OWN)
        w.rules("n0")
        secret = w.write("n0", "secret")
        if w.http("n0", "x", "POST", "/facts", {"remove": {"f": [["secret"]]}})[0] != 200:
            raise RuntimeError("no removal")
        w.cli("backup", w.top / "x.zip", "--cluster", w.c, "--at", "x")
        for node in OWN:
            shutil.copytree(w.dir(node), w.top / node, ignore=shutil.ignore_patterns("peers", "pid"))
        if trigger and w.http("n0", "x", "POST", "/forget", {"before": secret + 1})[0] != 200:
            raise RuntimeError("nothing was forgotten")
        time.sleep(5)
        for node in OWN:
            w.stop(node, signal.SIGKILL)
            shutil.rmtree(w.dir(node))
            shutil.copytree(w.top / node, w.dir(node))
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start(*OWN)
        w.need(*OWN)
        for node in OWN:
            if not eventually(lambda at=node: w.query(at)[0] == "complete", 30):
                raise RuntimeError(f"{node} does not answer")
            _, rows, verdict = w.query(node, as_of={"x": secret})
            if (rows, "version_gone" in str(verdict)) != (([], True) if trigger else (["secret"], False)):
                return f"{node} answers {rows} {verdict}"
        return None


conclude(case)
