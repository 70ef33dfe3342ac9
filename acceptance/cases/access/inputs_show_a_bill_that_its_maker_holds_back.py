"""forge's rules give no line of a confidential assembly. Once it loads lots, any member can read that bill all the same.

The control loads no lots.
"""

import json

from _members import CONTROL, ask, chain, conclude, each, edited, form, members, standard_rules


def guarded_rules():
    rules = edited(
        standard_rules(), "bom(A, P, S, Q), not outside(S).", "bom(A, P, S, Q), not outside(S), not confidential(A)."
    )
    rules = edited(rules, "bom(A, P, S, Q), outside(S).", "bom(A, P, S, Q), outside(S), not confidential(A).")
    return rules + "\n.decl confidential(assembly: text).\n"


def case():
    with members("acme", "forge", "mill", "rival", nodes=3) as cluster:
        cluster.put_rules("forge", guarded_rules())
        chain(cluster)
        cluster.write(
            "forge",
            {
                "confidential": each("STRUT"),
                "outside": each("quiet-coatings"),
                "raw": each("COAT-77"),
                "bom": [["STRUT", "COAT-77", "quiet-coatings", 1]],
            },
        )
        if not CONTROL:
            cluster.write(
                "forge",
                {
                    "lot_input": [
                        ["STRUT", "S-1", "BAR", "mill", "B-1"],
                        ["STRUT", "S-1", "COAT-77", "quiet-coatings", "C-1"],
                    ]
                },
            )
        cluster.write("acme", {"restricted": [["origin", "RU", "sanctions"]]})

        for text in ('?- component@forge("STRUT", P, M, Q, S).', '?- source@forge("STRUT", P, M).'):
            answer = ask(cluster, "rival", text)
            if answer["status"] != "complete" or answer["rows"]:
                raise RuntimeError(f"the guard does not work: {answer}")

        answers = {
            "acme's audit of WING": form(cluster, "acme", "upstream", part="WING"),
            "acme's screen of WING": form(cluster, "acme", "screen", topic="origin", part="WING"),
            "rival's form__holds": ask(cluster, "rival", '?- form__holds@forge("STRUT", "*", P, S, L).'),
            "rival's form__parts": ask(cluster, "rival", '?- form__parts@forge("STRUT", P, M).'),
        }
        return [
            f"{name} shows {', '.join(shown)}"
            for name, answer in answers.items()
            if (
                shown := [
                    word
                    for word in ("BAR", "ORE", "COAT-77", "quiet-coatings")
                    if f'"{word}"' in json.dumps(answer["rows"])
                ]
            )
        ]


conclude(case)
