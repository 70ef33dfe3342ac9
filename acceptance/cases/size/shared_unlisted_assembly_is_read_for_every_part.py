"""mill's rule lists only critical parts. 40,000 variants share one platform of 2,000 parts, of which 10 are critical.

The audit reads the platform again for each variant, and ends with `deadline`. In the control all 2,000 are critical,
so the answer is larger, and it is complete within seconds.
"""

import json
import sys

from cluster import running

CONTROL = "--control" in sys.argv
VARIANTS, PLATFORM = 40_000, 2000
RULES = """
.decl bom(assembly: text, part: text, supplier: text).
.decl critical(part: text).
.export source, status.
.mode source(+, ?, ?).
.mode status(+, ?).
source(A, P, M) :- bom(A, P, M), critical(P).
source(A, P, M) :- bom(A, C, S), source@S(C, P, M).
status(_P, ok).
"""


def case():
    with running(["acme", "idle", "mill"], 4, "-Xmx768m") as cluster:
        for peer in ("acme", "mill"):
            cluster.put_rules(peer, RULES)
        variants = [f"V-{number}" for number in range(VARIANTS)]
        critical = [[f"H-{number}"] for number in range(0 if CONTROL else PLATFORM - 10, PLATFORM)]
        platform = [[f"H-{(number - 1) // 5}", f"H-{number}", "mill"] for number in range(1, PLATFORM)]
        cluster.write("mill", {"bom": [[one, "H-0", "mill"] for one in variants] + platform, "critical": critical})
        cluster.write(
            "acme", {"bom": [["FLEET", one, "mill"] for one in variants], "critical": [[one] for one in variants]}
        )
        answer = cluster.query("acme", '?- source("FLEET", P, M), status@M(P, S).', deadline_ms=20_000)
        print(answer.status, json.dumps(answer.missing), json.dumps(answer.stats))
        stored = 3 * VARIANTS + PLATFORM + len(critical)
        if answer.status == "complete" and len(answer.rows) != VARIANTS + len(critical):
            raise RuntimeError(f"{len(answer.rows)} rows")
        wrong = [] if answer.status == "complete" else [f"the audit is {answer.status} after {answer.seconds:.0f} s"]
        if answer.stats["facts_read"] > 10 * stored:
            wrong.append(f"it read {answer.stats['facts_read']:,} facts, and the members have {stored:,}")
        return wrong


def main():
    try:
        wrong = case()
    except Exception as error:
        print(f"could not be set up: {error!r}")
        return 2
    for line in wrong:
        print("WRONG:", line)
    print("the bug shows" if wrong else "all is right")
    return 1 if wrong else 0


sys.exit(main())
