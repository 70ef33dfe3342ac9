"""A revoked part that its maker does not list has only the reason `revoked`. So a waiver for that alone accepts it.

A coming certificate lifts the revocation in two days. The audit then fails with `not_listed`, and `expiring` has not foreseen it.
The trigger is that mill takes the part out of `part`.
"""

from _audits import CONTROL, FOREVER, ask, certificates, conclude, each, form, members


def case():
    with members("acme", "mill") as cluster:
        cluster.write(
            "mill",
            {
                "part": each("BAR", "ROD"),
                "raw": each("BAR", "ROD"),
                "revoked": [["BAR", "AS9100", "2027-02-01"]],
                "certificate": [
                    ["BAR", "AS9100", "2029-01-01", "2026-01-01"],
                    ["BAR", "AS9100", FOREVER, "2027-03-03"],
                ],
            },
        )
        cluster.write(
            "acme",
            {
                "part": each("WING"),
                "certificate": certificates("WING"),
                "bom": [["WING", "BAR", "mill", 1]],
                "waiver": [["BAR", "mill", "until the new certificate", "Dana", FOREVER, "", "revoked"]],
            },
        )
        if not CONTROL:
            cluster.write("mill", remove={"part": each("BAR")})
        now = form(cluster, "acme", "upstream", part="WING")
        ahead = form(cluster, "acme", "expiring", part="WING", days=30)
        later = ask(cluster, "acme", {"form": "upstream", "parameters": {"part": "WING"}, "today": "2027-03-04"})
        print(now["cells"][0], ahead["cells"], later["cells"][0], sep="\n")
        wrong = []
        if not CONTROL and not now["findings"]:
            wrong.append("mill no longer lists BAR, and a waiver for `revoked` alone still accepts it")
        if later["findings"] and not ahead["rows"]:
            wrong.append("the audit fails in three days, and `expiring` has no row for the next 30")
        return wrong


conclude(case)
