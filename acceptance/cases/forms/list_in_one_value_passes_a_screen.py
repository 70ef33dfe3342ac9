"""acme restricts "DE, USA, CN" in one row, and forge declares CN. Or it is the other way round. Neither screen may pass.

In the control, each value has a row.
"""

from _audits import CONTROL, FOREVER, conclude, each, form, members, why

SEVERAL = ["DE", "USA", "CN"] if CONTROL else ["DE, USA, CN"]


def case():
    with members("acme", "forge") as cluster:
        cluster.write("forge", {"part": each("PIN"), "raw": each("PIN")})
        cluster.write("acme", {"part": each("DOOR"), "bom": [["DOOR", "PIN", "forge", 1]]})
        wrong = []
        for topic, declared, restricted in [("origin", ["CN"], SEVERAL), ("melt", SEVERAL, ["CN"])]:
            cluster.write("forge", {"declaration": [["PIN", "forge", topic, one, FOREVER, "D"] for one in declared]})
            cluster.write(
                "acme",
                {
                    "declaration": [["DOOR", "acme", topic, "FR", FOREVER, "D"]],
                    "restricted": [[topic, one, "ours"] for one in restricted],
                },
            )
            answer = form(cluster, "acme", "screen", topic=topic)
            print(answer["cells"])
            if [(row["Part"], row["Status"]) for row in answer["rows"]] != [("PIN", "restricted")]:
                wrong.append(f"{declared} is not found in {restricted}")
            elif why(cluster, "acme", {"form": "screen", "parameters": {"topic": topic}}, answer["cells"][0])[0] != 200:
                wrong.append(f"the row for {declared} has no proof")
        return wrong


conclude(case)
