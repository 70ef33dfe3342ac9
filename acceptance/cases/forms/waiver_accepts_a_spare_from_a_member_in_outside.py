"""A waiver passes a part that comes from a member which its buyer still lists in `outside`, if that part is audited by itself.

acme buys PUMP from hydro, which has joined since, and sells it as a spare too. At hydro, PUMP is revoked.
The trigger is to audit PUMP. The control audits WING, which contains it.
"""

from _audits import CONTROL, FOREVER, TODAY, certificates, conclude, each, form, members


def case():
    with members("acme", "hydro") as cluster:
        cluster.write(
            "hydro",
            {
                "part": each("PUMP"),
                "raw": each("PUMP"),
                "certificate": certificates("PUMP"),
                "revoked": [["PUMP", "AS9100", "2026-01-01"]],
            },
        )
        facts = (
            '{"add": {"part": [["WING"]], "product": [["WING"], ["PUMP"]], "raw": [["PUMP"]], "outside": [["hydro"]],'
            ' "bom": [["WING", "PUMP", "hydro", 1]]}}'
        )
        cluster.call("acme", "POST", "/facts?skip_check=outside", facts.encode())  # As if written before hydro joined.
        cluster.write(
            "acme", {"certificate": certificates("WING"), "waiver": [["PUMP", "acme", "bought in", "Dana", FOREVER]]}
        )
        audited = "WING" if CONTROL else "PUMP"
        answer = form(cluster, "acme", "upstream", part=audited)
        code = cluster.command(
            "audit", audited, "--cluster", cluster.folder, "--at", "acme", "--today", TODAY
        ).returncode
        print(f"exit code {code}", *answer["cells"], form(cluster, "acme", "products")["cells"], sep="\n")
        return (
            [f"the audit of {audited} passes, and hydro was never asked"] if code == 0 or not answer["findings"] else []
        )


conclude(case)
