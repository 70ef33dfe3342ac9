#!/usr/bin/env python3
"""No cell of an audit's CSV may be a formula, in a spreadsheet whose separator is the semicolon either.

A supplier names one of its own suppliers `Tie;=1+2;well`, which the audit puts in `Status`. Quotes count only at the
start of a cell, so they don't hold that field together. The control has the same text in the first column.
"""

import csv
import io
import urllib.request

from _clients import CONTROL, SMALL_HEAP, conclude, url_of
from cluster import running
from common import peerlog

TEXT = "Tie;=1+2;well"


def case():
    part, supplier = (TEXT, "Tiewell") if CONTROL else ("TIE", TEXT)
    with running(["acme", "smelt"], 2, SMALL_HEAP) as cluster:
        rules = peerlog("rules", "standard").stdout
        for peer in cluster.peers:
            cluster.put_rules(peer, rules)
        cluster.write("acme", add={"part": [["DOOR"]], "bom": [["DOOR", "WIRE", "smelt", 1]]})
        cluster.write("smelt", add={"part": [["WIRE"]], "outside": [[supplier]], "bom": [["WIRE", part, supplier, 1]]})
        headers = {"Authorization": "Bearer " + cluster.peers["acme"]["auditor_token"], "Accept": "text/csv"}
        request = urllib.request.Request(url_of(cluster, "acme") + "/v1/peers/acme/forms/portfolio", headers=headers)
        files = {
            "peerlog audit": peerlog("audit", "DOOR", "--cluster", cluster.folder, "--at", "acme", must=False).stdout,
            "GET /forms/portfolio": urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(request)
            .read()
            .decode("utf-8-sig"),
        }
        found = {}
        for source, text in files.items():
            if "1+2" not in text:
                raise RuntimeError(f"{source} lacks the row: {text}")
            print(f"{source}:\n{text}")
            cells = [cell for row in csv.reader(io.StringIO(text), delimiter=";") for cell in row]
            if formulas := [cell for cell in cells if cell.startswith("=")]:
                found[source] = formulas
        print("expected no cell that starts with =; got", found or "none")
        return f"with ; as the separator, these cells are formulas: {found}" if found else None


conclude(case)
