"""A member that knows none of forge's part numbers gets forge's non-member suppliers, by asking about the part `*`.

In the control, forge has the same declarations under its parts' own numbers.
"""

import json

from _members import CONTROL, FOREVER, ask, conclude, each, members

SUPPLIERS = {"quiet-coatings": ("COAT-77", "CN"), "ural-titanium": ("TI-64", "RU")}


def case():
    with members("forge", "rival") as cluster:
        cluster.write(
            "forge",
            {
                "part": each("STRUT"),
                "outside": each(*SUPPLIERS),
                "raw": each(*(part for part, _ in SUPPLIERS.values())),
                "bom": [["STRUT", part, supplier, 1] for supplier, (part, _) in SUPPLIERS.items()],
                "declaration": [
                    [part if CONTROL else "*", supplier, "origin", value, FOREVER, "D-1"]
                    for supplier, (part, value) in SUPPLIERS.items()
                ],
            },
        )
        if ask(cluster, "rival", "?- outside@forge(S).")["status"] == "complete":
            raise RuntimeError("`outside` is not private")
        wrong = []
        for text in (
            '?- form__declaration@forge("*", "ORIGIN", Maker, _, Value, _).',
            '?- form__declares@forge("*", "ORIGIN", Maker).',
            '?- form__declared@forge("*", Kind, A, B, C, D, E, F, "ORIGIN").',
        ):
            rows = ask(cluster, "rival", text)["rows"]
            if any(supplier in json.dumps(rows) for supplier in SUPPLIERS):
                wrong.append(f"{text} gives {json.dumps(rows)}")
        return wrong


conclude(case)
