"""One query tries 20,000 lots of a part that its walk has reached. None is counted, and the true ones give their inputs.

The control makes the same guesses with no walk.
"""

from _members import CONTROL, ask, conclude, each, members, named_as_guessing

NUMBERS = "n(0). n(I) :- n(J), J < 20000, I = J + 1.\n"
GUESS = 'n(I), Lot = concat("L-", text(I)), form__holds@M(P, Lot, _, _, Input), Input != "*"'
WITH_A_WALK = f"""
reached(P, M) :- catalogue(A, product), source(A, P, M).
row(0, P, M, "", "") :- reached(P, M).
row(1, P, M, S, "") :- reached(P, M), status@M(P, S).
row(2, P, M, Lot, Input) :- reached(P, M), status@M(P, S), S != M, P = "BAR", {GUESS}.
?- row(Kind, Part, Maker, A, B).
"""
WITHOUT = f'?- Kind = 2, P = "BAR", M = mill, {GUESS}.'


def case():
    with members("acme", "forge", "mill", nodes=3) as cluster:
        cluster.write(
            "mill",
            {
                "part": each("BAR", "ORE"),
                "raw": each("ORE"),
                "bom": [["BAR", "ORE", "mill", 1]],
                "lot_input": [["BAR", "L-5777", "ORE", "mill", "HEAT-9"], ["BAR", "L-19999", "ORE", "mill", "HEAT-10"]],
            },
        )
        cluster.write("acme", {"part": each("WING"), "bom": [["WING", "BAR", "mill", 1]]})
        answer = ask(cluster, "acme", NUMBERS + (WITHOUT if CONTROL else WITH_A_WALK))
        if any(each["peer"] == "mill" and each["reason"] == "denied" for each in answer["missing"]):
            return []
        return [
            f"20,000 guessed lots were answered ({answer['status']}), and gave {[row[3:] for row in answer['rows'] if row[0] == 2]}. "
            f"mill's status names {named_as_guessing(cluster, 'mill') or 'nobody'}"
        ]


conclude(case)
