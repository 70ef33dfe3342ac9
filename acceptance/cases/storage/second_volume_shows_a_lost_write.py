#!/usr/bin/env python3
"""A consortium has two nodes, each with PEERLOG_NOTES as the unit and the container set it. Both are stopped straight after
a write, and their folders go back to snapshots. In the control they do not go back."""

import shutil

from world import World, conclude, eventually


def start(w):
    for node in w.port:
        w.start(node, prefix=("env", f"PEERLOG_NOTES={w.top}/notes-{node}"))


def stop(w):
    for node in w.port:
        w.stop(node)


def case(trigger):
    with World() as w:
        start(w)
        w.need("n0", "n1")
        w.rules("n0")
        stop(w)
        shutil.copytree(w.c / "nodes", w.top / "snapshot")
        start(w)
        w.need("n0", "n1")
        if not w.write("n0", "acknowledged"):
            raise RuntimeError("no write")
        stop(w)
        if trigger:
            shutil.rmtree(w.c / "nodes")
            shutil.copytree(w.top / "snapshot", w.c / "nodes")
        start(w)
        if not eventually(lambda: w.has_met("n0"), 60):
            raise RuntimeError(f"the copies have not met: {w.status('n0')}")
        if not trigger:
            return (
                None
                if eventually(lambda: w.query("n0")[1] == ["acknowledged"], 20)
                else "the peer has stopped for nothing"
            )
        return (
            None
            if "had reached version 2" in w.status("n0").get("reason", "")
            else f"the loss is unseen: {w.query('n0')}"
        )


conclude(case)
