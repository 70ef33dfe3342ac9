"""A stored relation that needs a scan is applied after calls to other peers, not before them.

So calls leave their written order, and go to names that the stored relation would have dropped.
The control has the same literals, with the stored relation written first.
"""

import sys

from cluster import running

CONTROL = "--control" in sys.argv


def body(stored, others):
    return "?- " + ", ".join([stored, others] if CONTROL else [others, stored]) + "."


with running(["buyer", "forge", "market"], 2, "-Xmx400m") as cluster:
    cluster.put_rules(
        "buyer",
        """
        .decl supplier(name: text).
        .decl vendor(number: int, member: text).
        .decl bom(assembly: text, part: text, supplier: text).
        .export supplier, vendor, bom.""",
    )
    cluster.write(
        "buyer",
        add={
            "supplier": [["forge"]],
            "vendor": [[17, "forge"]],
            "bom": [["wing", "spar", "forge"], ["wing", "glue", "corner shop"]],
        },
    )
    cluster.put_rules("forge", ".decl part(id: text).\n.export part.\n")
    cluster.write("forge", add={"part": [["spar"]]})
    cluster.put_rules(
        "market",
        """
        .decl price(part: text, cents: int).
        .export price, quote.
        .mode quote(+, ?).
        quote(Part, Cents) :- price(Part, Cents).""",
    )
    cluster.write("market", add={"price": [["spar", 5]] + [[f"other-{number}", 1] for number in range(20_000)]})

    wrong = 0
    for text, expected in [
        (
            body("supplier(Maker)", "part@Maker(Part), quote@market(Part, Cents)"),
            {"Maker": "forge", "Part": "spar", "Cents": 5},
        ),
        (
            body("supplier(Maker)", "part@Maker(Part), price@market(Part, Cents)"),
            {"Maker": "forge", "Part": "spar", "Cents": 5},
        ),
        (body("vendor(_, Maker)", 'bom("wing", Part, Maker), part@Maker(Part)'), {"Maker": "forge", "Part": "spar"}),
    ]:
        answer = cluster.query("buyer", text)
        rows = [dict(zip(answer.columns, row, strict=False)) for row in answer.rows]
        tuples = answer.stats["tuples_shipped"]
        print(f"{text}\n  expected complete, {[expected]}, under 10 tuples")
        print(
            f"  got      {answer.status}, {rows}, {tuples} tuples, {[(each['peer'], each['reason']) for each in answer.missing]}"
        )
        wrong += (answer.status, rows) != ("complete", [expected]) or tuples >= 10
sys.exit(1 if wrong else 0)
