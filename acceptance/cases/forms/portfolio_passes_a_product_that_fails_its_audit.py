"""`peerlog audit --all` exits with 0, while `peerlog audit BOLT` fails for one of those products.

acme sells BOLT, and also buys that number from a non-member for its wing. The portfolio gives the product BOLT another
reason than its own audit does. The trigger is a waiver whose `reasons` are copied from the portfolio's row.
"""

from _audits import CONTROL, FOREVER, TODAY, certificates, conclude, each, form, members


def case():
    with members("acme", "forge") as cluster:
        cluster.write(
            "acme",
            {
                "part": each("WING", "BOLT"),
                "product": each("WING", "BOLT"),
                "raw": each("BOLT"),
                "outside": each("Boltco"),
                "bom": [["WING", "BOLT", "Boltco", 4]],
                "certificate": certificates("WING"),
                "site_certificate": [["Boltco", "AS9100", "1", "Skycert", "2020-01-01", FOREVER]],
            },
        )
        (finding,) = [row for row in form(cluster, "acme", "portfolio")["rows"] if row["Result"] == "finding"]
        reasons = "" if CONTROL else finding["Reasons"]
        cluster.write(
            "acme", {"waiver": [[finding["Part"], finding["Maker"], "checked", "Dana", FOREVER, "", reasons]]}
        )

        def audit(*words):
            return cluster.command(
                "audit", *words, "--cluster", cluster.folder, "--at", "acme", "--today", TODAY
            ).returncode

        codes = {
            "BOLT": audit("BOLT"),
            "WING": audit("WING"),
            "--all": audit("--all"),
            "--by-product": audit("--all", "--by-product"),
        }
        print(f"waived {reasons!r}; exit codes: {codes}")
        if not set(codes.values()) <= {0, 6}:
            raise RuntimeError(f"an audit did not finish: {codes}")
        wrong = []
        worst = max(codes["BOLT"], codes["WING"])
        if codes["--all"] != worst or codes["--by-product"] != worst:
            wrong.append(f"the portfolio and the products' own audits disagree: {codes}")
        own, listed = (
            form(cluster, "acme", name, part="BOLT")["findings"] for name in ("upstream", "upstream.findings")
        )
        if own != listed:
            wrong.append(f"upstream has {own} findings, and upstream.findings has {listed}")
        return wrong


conclude(case)
