"""`PUT /facts/{relation}` gets 200 and leaves rows that its file lacks, if an import once wrote them.
The control writes the same rows with `POST /facts`."""

from _copies import CONTROL, Refused, in_step, main, need, post, started
from common import peerlog

FILES = {
    "product": ("id\nHATCH\n", "?- product(P).", [("HATCH",)]),
    "bom": (
        "assembly,part,supplier,quantity\nHATCH,PIN,other-co,1\n",
        "?- bom(A, P, S, Q).",
        [("HATCH", "PIN", "other-co", 1)],
    ),
}


def case():
    findings = []
    with started(["acme"], 2) as cluster:
        need(in_step(cluster, "acme"), "the copies do not serve")
        cluster.put_rules("acme", peerlog("rules", "standard").stdout)
        cluster.write(
            "acme",
            {
                "part": [["HATCH"]],
                "product": [["HATCH"]],
                "outside": [["other-co"]],
                "bom": [["HATCH", "PIN", "other-co", 1]],
            },
        )
        if CONTROL:
            cluster.write(
                "acme", {"part": [["DOOR"]], "product": [["DOOR"]], "bom": [["DOOR", "LATCH", "latch-co", 2]]}
            )
        else:
            post(
                cluster,
                "acme",
                "/import",
                {
                    "products": [
                        {"id": "DOOR", "parts": [{"id": "DOOR", "maker": "acme", "bill": [["LATCH", "latch-co", 2]]}]}
                    ]
                },
            )
        for relation, (file, query, expected) in FILES.items():
            try:
                reply = cluster.call("acme", "PUT", f"/facts/{relation}", file.encode(), "text/csv")
            except Refused as refusal:
                print(f"{relation}: refused, which is right too: {refusal}")
                continue
            got = sorted(cluster.query("acme", query, token="owner").rows)
            print(f"{relation}: the reply was {reply}\n  expected {expected}\n  got      {got}")
            if got != expected:
                findings.append(f"PUT /facts/{relation} got 200, and the relation is not equal to the file")
    return findings


main(case)
