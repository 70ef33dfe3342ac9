"""`recalls` can't finish for 20,000 serial numbers of one product whose bill has 300 lines, of which one is traced.

The answer has 20 rows, and the peers hold about 41,000 facts. In the control, the bill has 3 lines.
"""

from _audits import CONTROL, conclude, each, form, members

SERIALS = 20_000


def case():
    with members("acme", "mill", java_options="-Xmx2g") as cluster:
        rivets = [f"RIVET-{number:05}" for number in range(2 if CONTROL else 299)]
        cluster.write(
            "mill",
            {
                "part": each("BAR", *rivets),
                "raw": each("BAR", *rivets),
                "notice": [["N-1", "BAR", "mill", "HEAT-7", "cracks", "2026-01-01"]],
            },
        )
        cluster.write(
            "acme",
            {
                "part": each("DOOR"),
                "product": each("DOOR"),
                "bom": [["DOOR", part, "mill", 1] for part in ["BAR", *rivets]],
            },
        )
        cluster.write(
            "acme",
            {
                "lot_input": [
                    ["DOOR", f"SN-{number}", "BAR", "mill", f"HEAT-{number % 1000}"] for number in range(SERIALS)
                ],
                "shipment": [["DOOR", f"SN-{number}", "Northern Air", "2027-01-01"] for number in range(SERIALS)],
            },
        )
        answer = form(cluster, "acme", "recalls")
        print(answer["status"], answer["missing"], answer["stats"])
        affected = sum(row["Status"] == "affected" for row in answer["rows"])
        if answer["status"] == "complete" and affected == len(answer["rows"]) == SERIALS // 1000:
            return []
        return [
            f"{answer['status']} after {answer['stats']['elapsed_ms']} ms and {answer['stats']['facts_read']} facts read, with {affected} of 20 affected lots"
        ]


conclude(case)
