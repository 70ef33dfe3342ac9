#!/usr/bin/env python3
"""Under writes, the owner adds a second replica. The first dies, and a token is made and another revoked without it.
The primary loses its disk while only the second has those changes. It is then lost for good, and the peer goes on at
the two replicas."""

import shutil
import signal
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, eventually


def keep_writing(w, saved, done):
    number = 0
    while not done.wait(0.01):
        number += 1
        if w.write("n0", f"w{number}"):
            saved.append(f"w{number}")


def goes_on(saved):
    before = len(saved)
    return eventually(lambda: len(saved) > before + 20, 30)


def has_all(w, node, saved):
    wanted = set(saved)
    status, rows, _ = w.query(node)
    return status == "complete" and wanted <= set(rows)


def story(w, saved):
    w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n1", "--second-replica", w.dir("n2")))
    w.install("n2", True)
    w.install("n0")
    assert eventually(lambda: len(w.status("n0")["replicas"]) == 2, 30)
    assert goes_on(saved), "writes wait for a second replica that has not started"
    w.start("n2")
    w.need("n0", "n1", "n2")
    assert all(has_all(w, node, saved) for node in w.procs), "a copy lacks a write"
    old = w.token("n0", "old")
    assert w.query("n2", token=old["token"])[0] == "complete"
    assert w.query("n2", token="no-such-token")[0] == 401

    w.stop("n1", signal.SIGKILL)
    assert goes_on(saved), "writes wait for a dead replica"
    assert [replica["behind"] > 20 for replica in w.status("n0")["replicas"]] == [True, False]
    new = w.token("n0", "new")
    assert new, "no token can be made while a replica is down"
    assert w.http("n0", "x", "DELETE", "/tokens/" + old["id"])[0] == 503

    w.procs["n2"].send_signal(signal.SIGSTOP)
    w.stop("n0", signal.SIGKILL)
    shutil.rmtree(w.dir("n0") / "data")
    w.start("n0", "n1")
    assert eventually(lambda: "Start node n2" in w.status("n0").get("reason", ""), 60), w.status("n0")
    assert not eventually(lambda: any(w.query(node)[0] == "complete" for node in ("n0", "n1")), 3), "n2 is not awaited"
    w.procs["n2"].send_signal(signal.SIGCONT)
    w.need("n0", "n1", "n2")
    assert goes_on(saved), "writes do not resume"

    w.stop("n0", signal.SIGKILL)
    assert has_all(w, "n1", saved) or has_all(w, "n2", saved), "neither replica answers"
    w.cli("authority", "place", w.auth, w.sign("n1", "n2", "--former-is-off"))
    w.install("n1")
    assert eventually(lambda: w.write("n1", "last"), 60), w.status("n1")
    w.need("n1", "n2")
    for node in w.procs:
        assert has_all(w, node, [*saved, "last"]), f"{node} lacks a write"
        assert [w.query(node, token=token["token"])[0] for token in (old, new)] == [401, "complete"]


with World() as world:
    world.start("n0", "n1")
    world.need("n0", "n1")
    world.rules("n0")
    acknowledged, finished = [], threading.Event()
    threading.Thread(target=keep_writing, args=(world, acknowledged, finished), daemon=True).start()
    story(world, acknowledged)
    finished.set()
print("ok")
