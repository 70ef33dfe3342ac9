#!/usr/bin/env python3
"""A complete answer must be that of its versions, also while rules are installed that bring a relation called `contains`."""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

WITHOUT = "part(wing). .export part."
WITH = 'part(wing). contains(wing, rivet). .export part, contains.'
QUERY = '?- part(P), not contains(P, "rivet").'


def wrong_answers(cluster, programs):
    """Asks while the two programs are installed in turn, and then repeats each answer at its versions."""
    cluster.put_rules("acme", programs[0])
    end, seen = time.monotonic() + 8, set()

    def install():
        while time.monotonic() < end:
            for program in programs:
                cluster.put_rules("acme", program)

    owner = threading.Thread(target=install)
    owner.start()
    while owner.is_alive():
        answer = cluster.query("acme", QUERY)
        if answer.status == "complete":
            seen.add((answer.versions["acme"], tuple(answer.rows)))
    again = [(version, rows, cluster.query("acme", QUERY, as_of={"acme": version})) for version, rows in sorted(seen)]
    assert again and all(answer.status == "complete" for _, _, answer in again)
    wrong = [f"at version {version} the answer was complete with {list(rows)}, but as_of gives {answer.rows}"
             for version, rows, answer in again if list(rows) != answer.rows]
    print(f"{len(wrong)} of {len(seen)} distinct answers were wrong")
    return wrong


def main():
    with running(["acme", "smelt"], 2) as cluster:
        assert not wrong_answers(cluster, [WITH, WITH.replace("rivet", "bolt")])
        return wrong_answers(cluster, [WITHOUT, WITH])[:3]


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
