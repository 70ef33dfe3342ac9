#!/usr/bin/env python3
"""`missing` should name each peer that was called and could not answer (P31). With 1,500 such peers it names about 1,000,
and nothing in the verdict says that there are more. Only names that belong to no member are left out.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running  # noqa: E402

STRANGERS = [f"supplier-{n}" for n in range(1500)]


def main():
    with running(["acme", "unused", "smelt"], 4, "-Xmx256m") as cluster:
        cluster.put_rules("acme", ".decl buys(supplier: text). .export buys.")
        cluster.put_rules("smelt", ".decl part(id: text). .export part.")
        cluster.write("acme", add={"buys": [[name] for name in STRANGERS + ["smelt"]]})
        for copy in ("primary", "replica"):
            cluster.signal(cluster.peers["smelt"][copy])
        answer = cluster.query("acme", "?- buys(S), part@S(P).", deadline_ms=5000)
    named = {gap["peer"] for gap in answer.missing}
    print(f"{answer.status} after {answer.seconds:.1f} s; smelt, which is down, is {'named' if 'smelt' in named else 'NOT named'}")
    unnamed = {*STRANGERS, "smelt"} - named
    print(f"BUG: {len(unnamed)} of {len(STRANGERS) + 1} peers that could not answer are not named" if unnamed else "ok: all are named")
    return 1 if unnamed else 0


if __name__ == "__main__":
    sys.exit(main())
