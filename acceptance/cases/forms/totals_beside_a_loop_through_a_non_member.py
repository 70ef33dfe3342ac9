"""`quantities` gives totals although the audit finds that a member's part has unknown contents.

acme's PIN is made of PLATED-PIN, whose bill has only PIN, so nobody says what it is made of. The trigger is that a
non-member supplies PLATED-PIN. In the control, acme makes it.
"""

from _audits import CONTROL, certificates, conclude, each, form, members


def case():
    with members("acme", "mill") as cluster:
        made = ["WING", "PIN", "RIVET"] + ["PLATED-PIN"] * CONTROL
        cluster.write(
            "acme",
            {
                "part": each(*made),
                "product": each("WING"),
                "raw": each("RIVET"),
                "certificate": certificates(*made),
                "outside": each("Plateco"),
                "bom": [
                    ["WING", "RIVET", "acme", 6],
                    ["WING", "PIN", "acme", 1],
                    ["PIN", "PLATED-PIN", "acme" if CONTROL else "Plateco", 1],
                    ["PLATED-PIN", "PIN", "acme", 1],
                ],
            },
        )
        audited = next(row for row in form(cluster, "acme", "upstream", part="WING")["rows"] if row["Part"] == "PIN")
        if "unknown_contents" not in audited["Reasons"]:
            raise RuntimeError(f"the audit knows what is inside PIN: {audited}")
        rows = form(cluster, "acme", "quantities", part="WING")["cells"]
        print(rows)
        return [
            f"PIN has unknown contents, but {part} has the total {total}"
            for part, _, total in rows
            if not isinstance(total, str)
        ]


conclude(case)
