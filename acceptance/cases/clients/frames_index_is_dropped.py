#!/usr/bin/env python3
"""A column of the relation that a DataFrame has as its index must be sent, or the frame refused.

A certificate is issued next year, so the part does not pass today. The control reads the same file with no index.
"""

import io
from datetime import date

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running

peerlog = python_client("pandas")
import pandas  # noqa: E402 (this Python may lack it until python_client has run)


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        export = io.StringIO(f"issued,part,standard,expires\n{date.today().year + 1}-06-01,WIRE,AS9100,2099-01-01\n")
        certificates = pandas.read_csv(
            export, dtype=str, keep_default_na=False, index_col=None if CONTROL else "issued"
        )
        acme = peerlog.connect("acme", cluster=cluster.folder)
        acme.sync({"part": pandas.DataFrame({"id": ["WIRE"]}), "raw": pandas.DataFrame({"part": ["WIRE"]})})
        try:
            print(acme.sync({"certificate": certificates}))
        except (peerlog.RefusedError, TypeError, ValueError) as refusal:
            if CONTROL:
                raise
            return print("refused:", refusal)
        audit = acme.audit("WIRE")
        print(f"expected a finding; got passed={audit.passed}, with {audit.rows}")
        return "a certificate that is not yet issued passes the audit" if audit.passed else None


conclude(case)
