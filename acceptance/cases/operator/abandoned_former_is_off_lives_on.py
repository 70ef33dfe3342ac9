#!/usr/bin/env python3
"""The replica n1 dies. The owner signs a move to the spare n2 with --former-is-off, but n1 is mended first, and that placement is never given to the
administrator. n1 serves and confirms writes again. Later n1 is cut off, and the owner moves the replica to n2 WITHOUT --former-is-off, so writes
must wait for n1. The control signs the abandoned placement without the flag."""
import signal, time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(flagged):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.stop("n1", signal.SIGKILL)
        request = w.request("n2"); w.sign("n0", "n2", *(["--former-is-off"] if flagged else []))  # True when it is signed, and never in force.
        w.start("n1"); w.need("n0", "n1")
        if not eventually(lambda: w.write("n0", "P"), 10): raise RuntimeError("no write with n1")
        w.cli("authority", "admit", w.auth, request); w.install("n2", True); w.install("n0"); w.install("n1"); time.sleep(2)
        # A cut, made with signals: n1 is paused during the move, and the other two are stopped before it goes on.
        w.procs["n1"].send_signal(signal.SIGSTOP)
        if "never in force" in w.cli("authority", "place", w.auth, w.sign("n0", "n2"), must=False).stderr:
            w.sign("n0", "n1")  # As the refusal says.
            w.cli("authority", "place", w.auth, w.sign("n0", "n2"))
        w.install("n0"); w.install("n2"); w.start("n2")
        if not eventually(lambda: w.has_met("n2"), 40): raise RuntimeError(f"not filled: {w.status('n2')}")
        def remove():
            code, text = w.http("n0", "x", "POST", "/facts", {"remove": {"f": [["P"]]}})
            return text.strip() if code == 200 else None
        acknowledged = eventually(remove, 10)
        w.stop("n0"); w.stop("n2")
        w.procs["n1"].send_signal(signal.SIGCONT); time.sleep(5)
        status, rows, verdict = w.query("n1")
        print(f"flagged={flagged}: the removal of P gets {acknowledged}; n1 then answers {status} {rows} at {verdict.get('versions')}")
        if acknowledged and status == "complete" and "P" in rows: return "a complete answer lacks a write that was acknowledged before it was asked"
conclude(case)
