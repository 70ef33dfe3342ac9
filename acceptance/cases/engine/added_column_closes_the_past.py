"""After a column with a default is added to a relation that has a mode, no query can read its earlier versions.

The control has the same steps on a relation with no mode.
"""

import sys

from cluster import Refused, running

CONTROL = "--control" in sys.argv
OLD = ".decl lot(part: text, pieces: int).\n.export lot.\n" + ("" if CONTROL else ".mode lot(+, ?).\n")
NEW = ".decl lot(part: text, pieces: int, made: date = 0001-01-01).\n.export lot.\n" + (
    "" if CONTROL else ".mode lot(+, ?, ?).\n"
)
ASKERS = [("buyer", "auditor", '?- lot@maker("bolt", Pieces).'), ("maker", "owner", '?- lot("bolt", Pieces).')]

with running(["maker", "buyer"], 2, "-Xmx400m") as cluster:
    cluster.put_rules("maker", OLD)
    cluster.write("maker", add={"lot": [["bolt", 3]]})
    first = [cluster.query(peer, text, token=token) for peer, token, text in ASKERS]
    if any((each.status, each.rows) != ("complete", [(3,)]) for each in first):
        print("could not set the case up:", first)
        sys.exit(2)
    cluster.put_rules("maker", NEW)
    wrong = 0
    for (peer, token, text), answer in zip(ASKERS, first, strict=False):
        try:
            again = cluster.query(peer, text, token=token, as_of=answer.versions, today=answer.today)
            got = (again.status, again.rows, again.missing)
        except Refused as refusal:
            got = refusal
        print(
            f"{peer}'s {token} repeats {text} at {answer.versions}\n  expected ('complete', [(3,)], [])\n  got      {got}"
        )
        wrong += got != ("complete", [(3,)], [])
sys.exit(1 if wrong else 0)
