#!/usr/bin/env python3
"""`sync({"product": file})` must fill `product` and nothing else, whatever files the mapping names.

The mapping reads parts from `P*.csv`, as for the plants' exports P1000.csv and P1100.csv. The control's has `M*.csv`.
"""

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running
from common import peerlog as command

peerlog = python_client()


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", command("rules", "standard").stdout)
        parts = [["HOOK"], ["WING"], ["WIRE"]]
        certificates = [["HOOK", "AS9100", "2099-01-01"]]
        cluster.write("acme", add={"part": parts, "raw": parts, "product": [["HOOK"]], "certificate": certificates})
        mapping, sold = cluster.folder / "erp.conf", cluster.folder / "sold.csv"
        mapping.write_text(f'part.file = "{"M" if CONTROL else "P"}*.csv"\nproduct.file = "sold.csv"\n')
        sold.write_text("id\nHOOK\nWING\n")
        acme = peerlog.connect("acme", cluster=cluster.folder)
        try:
            print("changed:", list(acme.sync({"product": sold}, mapping=mapping).relations))
        except peerlog.RefusedError as refusal:
            if CONTROL:
                raise
            return print("refused:", refusal)
        left, passed = sorted(acme.query("?- part(P).").rows), acme.portfolio().passed
        print(f"expected 3 parts, and a finding for the uncertified WING; got {left} and passed={passed}")
        return "the products replaced the parts, and the portfolio passes" if passed or len(left) != 3 else None


conclude(case)
