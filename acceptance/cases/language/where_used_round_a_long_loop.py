"""`where-used` at one of 40 peers whose bills form a loop, and who all share their catalogues with it.

The alloy is used half way round. The answer must be exact before a write, after it, and once the loop is cut.
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import running

PEERS = [f"firm{number:02d}" for number in range(40)]
ASKED, USER, MILL = PEERS[0], PEERS[20], "mill"


def link(number):
    following = (number + 1) % len(PEERS)
    return [f"LINK-{number}", f"LINK-{following}", PEERS[following], 1]


def mistake(cluster, links, others=()):
    request = {"form": "where-used", "parameters": {"part": "ALLOY", "maker": MILL}, "deadline_ms": 50_000}
    with cluster.request(ASKED, "POST", "/query", json.dumps(request).encode(), token="auditor") as response:
        *lines, verdict = [json.loads(line) for line in response if line.strip()]
    got = sorted(tuple(row[:3]) for line in lines for row in line.get("rows", ()) if row[0] != "ALLOY")
    parts = [(f"LINK-{number}", PEERS[number]) for number in links] + list(others)
    expected = sorted((*part, "contains the part") for part in parts)
    print(f"{verdict['status']}, {len(got)} assemblies; expected {len(expected)}")
    is_right = verdict["status"] == "complete" and got == expected
    return not is_right and f"missing {verdict['missing'][:3]}; the rows differ in {sorted(set(got) ^ set(expected))}"


with running([*PEERS, MILL], 4, "-Xmx400m") as cluster:
    rules = cluster.command("rules", "standard").stdout + f"\n.export catalogue to {ASKED}.\n"
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda peer: cluster.put_rules(peer, rules), cluster.peers))
    cluster.write(MILL, {"part": [["ALLOY"], ["TIN"]], "raw": [["ALLOY"], ["TIN"]]})
    for number, peer in enumerate(PEERS):
        bill = [link(number), [f"CLEAN-{number}", "TIN", MILL, 1]]
        cluster.write(peer, {"part": [line[:1] for line in bill], "bom": bill})
    cluster.write(USER, {"bom": [["LINK-20", "ALLOY", MILL, 1]]})
    cluster.write(ASKED, {"sharer": [[peer] for peer in PEERS[1:]]})
    whole = mistake(cluster, range(40))

    cluster.write(PEERS[21], {"part": [["NEW"]], "bom": [["NEW", "LINK-21", PEERS[21], 1]]})
    grown = mistake(cluster, range(40), [("NEW", PEERS[21])])

    cluster.write(PEERS[30], add={"bom": [["LINK-30", "TIN", MILL, 1]]}, remove={"bom": [link(30)]})
    cut = mistake(cluster, [*range(21), *range(31, 40)])

bug = whole or grown or cut
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
