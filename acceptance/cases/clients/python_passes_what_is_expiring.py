#!/usr/bin/env python3
"""`passed` must not be true of `expiring` when it lists a certificate that is about to end.

In the control, the certificate has ended already.
"""

from datetime import date, timedelta

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running
from common import peerlog as command

peerlog = python_client()


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", command("rules", "standard").stdout)
        end = date.today() + timedelta(-5 if CONTROL else 5)
        lists = {name: [["WIRE"]] for name in ("part", "raw", "product")}
        cluster.write("acme", add=lists | {"certificate": [["WIRE", "AS9100", str(end)]]})
        acme = peerlog.connect("acme", cluster=cluster.folder)
        answers = [acme.form("expiring", {"part": "WIRE", "days": 90}), acme.form("portfolio-expiring", {"days": 90})]
        for answer in answers:
            print(f"expected passed=False; got passed={answer.passed}, with {answer.rows}")
        return "a part that fails within the period has passed" if any(each.passed for each in answers) else None


conclude(case)
