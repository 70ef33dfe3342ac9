#!/usr/bin/env python3
"""A database's driver gives a column of states as bytes. In the control, it gives texts."""

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running

peerlog = python_client("pandas")
from pandas import DataFrame  # noqa: E402 (this Python may lack it until python_client has run)


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        acme = peerlog.connect("acme", cluster=cluster.folder)
        acme.sync({"part": DataFrame({"id": ["WIRE"]}), "raw": DataFrame({"part": ["WIRE"]})})
        row = {"part": "WIRE", "standard": "AS9100", "expires": "2099-01-01"}
        try:
            acme.sync({"certificate": DataFrame([row | {"Remarks": "Suspended" if CONTROL else b"Suspended"}])})
        except (peerlog.RefusedError, TypeError) as refusal:
            return print("refused:", refusal)
        return "a suspended certificate passes" if acme.audit("WIRE").passed else None


conclude(case)
