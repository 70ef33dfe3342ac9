#!/usr/bin/env python3
"""Both disks are lost. A routine PUT /rules must not begin the peers afresh, and ?afresh=true does.

Then one of the lost disks is found. No answer is complete without the rows of both histories, and each disk
keeps its own until an operator moves the other away.
"""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _disks import NO_REPLY, RULES, Refused, main, need, patiently, running, start, states, until

PEERS = [f"p{number}" for number in range(12)]  # Many, in case chance picks a winner.
MEETING_SECONDS = 8


def data(cluster, node):
    return cluster.node_folder(node) / "data"


def set_aside(cluster, name):
    cluster.down()
    for node in cluster.nodes:
        shutil.move(data(cluster, node), cluster.folder / f"{name}-{node}")


def start_on(cluster, wanted, **names):
    """Starts each node on a copy of the disk that was set aside under that name, or else on an empty one."""
    cluster.down()
    for node in cluster.nodes:
        shutil.rmtree(data(cluster, node), ignore_errors=True)
        if node in names:
            shutil.copytree(cluster.folder / f"{names[node]}-{node}", data(cluster, node), symlinks=True)
    start(cluster, *cluster.nodes)
    return until(lambda: all(wanted(state) for peer in PEERS for state in states(cluster, peer)), 30)


def write(cluster, prefix, count, restarts):
    rows = [(f"{prefix}{number}",) for number in range(count)]
    for number, row in enumerate(rows):
        if restarts and number:
            cluster.down()
            cluster.up()
        for peer in PEERS:
            patiently(cluster.write, peer, {"f": [row]})
    return set(rows)


def answers(cluster):
    """What each copy answers, or None unless that is complete."""

    def ask(place):
        with contextlib.suppress(*NO_REPLY):
            answer = cluster.query(place[0], "?- f(X).", 2000, copy=place[1])
            return set(answer.rows) if answer.status == "complete" else None
        return None

    with ThreadPoolExecutor(2) as pool:
        return list(pool.map(ask, [(peer, copy) for peer in PEERS for copy in ("primary", "replica")]))


def status_of_plain_install(cluster, peer):
    try:
        patiently(cluster.put_rules, peer, RULES)
    except Refused as refusal:
        return refusal.status
    return 200


def case():
    with running(PEERS, 2, "-Xmx512m") as cluster:
        for peer in PEERS:
            cluster.put_rules(peer, RULES)
        old = write(cluster, "old", 4, restarts=True)
        set_aside(cluster, "old")
        need(start_on(cluster, lambda state: state == "conflict"), "two empty disks are not in conflict")
        if (statuses := {status_of_plain_install(cluster, peer) for peer in PEERS}) != {409}:
            return [f"a plain PUT /rules at emptied peers got {statuses}"]
        for peer in PEERS:
            patiently(cluster.call, peer, "PUT", "/rules?afresh=true", RULES.encode(), "text/plain")
        new = write(cluster, "new", 6, restarts=False)
        set_aside(cluster, "new")

        need(start_on(cluster, bool, n0="old", n1="new"), "the nodes do not listen")
        seen, end = [], time.monotonic() + MEETING_SECONDS
        while time.monotonic() < end:
            seen += answers(cluster)
        seen += answers(cluster)
        findings = []
        if any(rows is not None and not old | new <= rows for rows in seen):
            findings.append("after the two histories met, an answer was complete without one of them")

        set_aside(cluster, "met")
        for rows, names in (old, {"n0": "met"}), (new, {"n1": "met"}), (old, {"n0": "met", "n1": "old"}):
            start_on(cluster, lambda state: state == "serving", **names)
            if any(found is None or not rows <= found for found in answers(cluster)):
                findings.append(f"on the disks {names}, a copy lacks acknowledged rows or does not answer")
        return findings


main(case)
