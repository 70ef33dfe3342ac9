"""A guessed part number or lot in the atom after `source` is not counted, and is answered even once the member is denied.

The control makes the same guesses in a query of one atom.
"""

from _members import CONTROL, ask, conclude, each, members, named_as_guessing, one_connection

GUESSES = 10_500  # more than the budgets of both copies together
FIRST = "" if CONTROL else 'source("WING", P, M), '
MAKER = "mill" if CONTROL else "M"


def part_guess(number):
    return f'?- {FIRST}component@{MAKER}("P-{number}", Part, _, _, _).'


def lot_guess(number):
    return f'?- {FIRST}form__holds@{MAKER}("BAR", "L-{number}", Part, _, Lot).'


def sweep(cluster, peer, query_of, secret):
    with one_connection(cluster, peer) as query:
        answers = (query(query_of(number)) for number in range(GUESSES + 1))
        found = False
        for answer in answers:
            if answer["status"] != "complete":
                return []
            found = any(secret in row for row in answer["rows"])
    return [
        f"{peer} made {GUESSES:,} wrong guesses like {query_of(0)} and was never denied. The next one "
        f"{'gave' if found else 'did not give'} {secret}. mill's status names {named_as_guessing(cluster, 'mill') or 'nobody'}"
    ]


def case():
    with members("mill", "acme", "bolt", "cast") as cluster:
        cluster.write(
            "mill",
            {
                "part": each("BAR", "ORE", "ALLOY-X", f"P-{GUESSES}"),
                "raw": each("ORE", "ALLOY-X"),
                "bom": [["BAR", "ORE", "mill", 1], [f"P-{GUESSES}", "ALLOY-X", "mill", 1]],
                "lot_input": [["BAR", f"L-{GUESSES}", "ORE", "mill", "HEAT-9"]],
            },
        )
        for buyer in ("acme", "bolt", "cast"):
            cluster.write(buyer, {"part": each("WING"), "bom": [["WING", "BAR", "mill", 1]]})

        wrong = sweep(cluster, "acme", part_guess, "ALLOY-X") + sweep(cluster, "bolt", lot_guess, "HEAT-9")

        ask(
            cluster,
            "cast",
            'n(0). n(I) :- n(J), J < 6000, I = J + 1.\n?- n(I), P = concat("X-", text(I)), makes@mill(P).',
        )
        plain = f'?- component@mill("P-{GUESSES}", Part, _, _, _).'
        before, answer, after = (ask(cluster, "cast", text) for text in (plain, part_guess(GUESSES), plain))
        if before["status"] == "complete" or after["status"] == "complete":
            raise RuntimeError("cast is not denied")
        if any("ALLOY-X" in row for row in answer["rows"]):
            wrong.append(
                f"cast is denied for a day, and still reads the bill of a number that no bill of its own leads to: {answer['rows']}"
            )
        return wrong


conclude(case)
