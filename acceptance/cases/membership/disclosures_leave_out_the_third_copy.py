#!/usr/bin/env python3
"""An owner whose PEERLOG_URL has two of its peer's three addresses asks who has read its data."""

import time

from _moves import CONTROL, Moves, finish


def case():
    with Moves() as w:
        nodes = w.begin()
        token = w.token(nodes[0], "mallory")["token"]
        if w.query(nodes[2], token=token)[0] != "complete":
            raise RuntimeError("the second replica did not answer")
        time.sleep(2)
        urls = ",".join(f"http://127.0.0.1:{w.port[node]}" for node in (nodes if CONTROL else nodes[:2]))
        done = w.cli("disclosures", "--url", urls, "--at", "x", "--token", w.peers["x"]["owner_token"], must=False)
        print(f"$ peerlog disclosures   (exit {done.returncode})\n{done.stdout}{done.stderr}")
        is_silent = done.returncode == 0 and "cop" not in done.stderr
        return is_silent and "mallory" not in done.stdout and "the read is left out, and nothing says so"


finish(case)
