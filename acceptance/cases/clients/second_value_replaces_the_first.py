#!/usr/bin/env python3
"""A parameter that is given two values must be refused. In the control both are the same."""

from _browser import certified
from _clients import CONTROL, SMALL_HEAP, conclude
from cluster import running
from common import peerlog


def case() -> str | None:
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", peerlog("rules", "standard").stdout)
        cluster.write("acme", add=certified("HOOK") | {"raw": [["HOOK"]]})
        first = "HOOK" if CONTROL else "DOOR"
        for question in ("--form", "upstream", first), ("?- part($part).", "-p", f"part:text={first}"):
            at = ("--cluster", cluster.folder, "--at", "acme")
            done = peerlog("query", *at, *question, "-p", "part=HOOK", must=False)
            if done.returncode != (0 if CONTROL else 2) or not (CONTROL or "two values" in done.stderr):
                return f"{question} exits with {done.returncode}: {done.stdout} {done.stderr}"
        return None


conclude(case)
