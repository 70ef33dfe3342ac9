"""acme buys the spare PUMP from Alder and from hydro, both in `outside`. hydro has joined, but the part's status names only Alder.

In the control, the second supplier is no member, so the waiver counts.
"""

from _audits import CONTROL, FOREVER, certificates, conclude, form, members, why


def case():
    second = "zenith" if CONTROL else "hydro"
    with members("acme", "hydro") as cluster:
        facts = (
            '{"add": {"part": [["WING"]], "product": [["PUMP"]], "raw": [["PUMP"]], "outside": [["Alder"], ["$"]],'
            ' "bom": [["WING", "PUMP", "Alder", 1], ["WING", "PUMP", "$", 1]]}}'
        ).replace("$", second)
        cluster.call("acme", "POST", "/facts?skip_check=outside", facts.encode())  # As if written before it joined.
        cluster.write(
            "acme", {"certificate": certificates("WING"), "waiver": [["PUMP", "acme", "bought in", "Dana", FOREVER]]}
        )
        wrong = []
        for name, parameters in [("upstream", {"part": "PUMP"}), ("portfolio", {}), ("products", {})]:
            answer = form(cluster, "acme", name, **parameters)
            print(name, answer["cells"])
            if (answer["status"], answer["findings"]) != ("complete", 0 if CONTROL else 1):
                wrong.append(f"{name} is {answer['status']}, with {answer['findings']} findings")
        row = form(cluster, "acme", "upstream", part="PUMP")["cells"][0]
        status, reply = why(cluster, "acme", {"form": "upstream", "parameters": {"part": "PUMP"}}, row)
        return wrong + [f"its row has no proof: {reply}"] * (status != 200)


conclude(case)
