"""forge drops mill's BAR from its bill. mill's disclosure log then shows acme asking about BAR in four more queries, and not in one.

The trigger is that acme asks four different forms. In the control it asks `upstream` four times.
"""

import time

from _audits import CONTROL, certificates, conclude, each, form, members

FORMS = [
    ("upstream", {"part": "WING"}),
    ("quantities", {"part": "WING"}),
    ("recalls", {}),
    ("screen", {"topic": "origin"}),
]


def case():
    with members("acme", "forge", "mill", nodes=3) as cluster:
        forms = FORMS[:1] * 4 if CONTROL else FORMS
        line = ["STRUT", "BAR", "mill", 1]
        cluster.write("mill", {"part": each("BAR"), "raw": each("BAR"), "certificate": certificates("BAR")})
        cluster.write("forge", {"part": each("STRUT"), "bom": [line], "certificate": certificates("STRUT")})
        cluster.write(
            "acme",
            {"part": each("WING"), "bom": [["WING", "STRUT", "forge", 1]], "restricted": [["origin", "XX", "embargo"]]},
        )
        for name, parameters in forms:
            form(cluster, "acme", name, **parameters)
        time.sleep(1)
        cluster.write("forge", {"raw": each("STRUT")}, {"bom": [line]})
        later = [(name, form(cluster, "acme", name, **parameters)) for name, parameters in forms * 2]
        if any("mill" in answer["versions"] or answer["status"] != "complete" for _, answer in later):
            raise RuntimeError("a later query still needs mill")
        time.sleep(6)
        logged = {
            entry.get("query")
            for copy in ("primary", "replica")
            for entry in cluster.call("mill", "GET", "/disclosures", copy=copy)["disclosures"]
        }
        seen = [name for name, answer in later if answer["query_id"] in logged]
        print("mill saw:", seen)
        return [f"mill is asked in {len(seen)} queries after it has left the bill: {seen}"] if len(seen) > 1 else []


conclude(case)
