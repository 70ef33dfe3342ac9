"""A product passes its own audit and `products`, but `portfolio` and `upstream.findings` give it an open finding.

INGOT and SCRAP are made of each other, and that loop is waived. The trigger is that the product itself has one more
fault, an expired certificate, which is waived too.
"""

from _audits import CONTROL, FOREVER, certificates, conclude, each, form, members


def case():
    with members("acme", "mill") as cluster:
        cluster.write(
            "mill",
            {"part": each("SCRAP"), "bom": [["SCRAP", "INGOT", "acme", 1]], "certificate": certificates("SCRAP")},
        )
        cluster.write(
            "acme",
            {
                "part": each("INGOT"),
                "product": each("INGOT"),
                "bom": [["INGOT", "SCRAP", "mill", 1]],
                "certificate": [["INGOT", "AS9100", FOREVER if CONTROL else "2026-12-31"]],
            },
        )
        open_rows = [
            row for row in form(cluster, "acme", "upstream", part="INGOT")["rows"] if row["Result"] == "finding"
        ]
        cluster.write(
            "acme",
            {
                "waiver": [
                    [row["Part"], row["Maker"], "checked", "Dana", FOREVER, "", row["Reasons"]] for row in open_rows
                ]
            },
        )
        answers = {name: form(cluster, "acme", name, part="INGOT") for name in ("upstream", "upstream.findings")}
        answers |= {name: form(cluster, "acme", name) for name in ("products", "portfolio")}
        if any(answer["status"] != "complete" for answer in answers.values()):
            raise RuntimeError("an answer is incomplete")
        findings = {name: answer["findings"] for name, answer in answers.items()}
        print(findings, [(row["Part"], row["Result"], row["Reasons"]) for row in answers["portfolio"]["rows"]])
        return (
            [f"the forms disagree on whether INGOT passes: {findings}"]
            if len({count > 0 for count in findings.values()}) > 1
            else []
        )


conclude(case)
