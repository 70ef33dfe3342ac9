#!/usr/bin/env python3
"""A DataFrame that is synced with a mapping file must keep its values.

An ERP's export is in windows-1252, with decimal commas, and its mapping file says so. pandas reads it rightly, and the
frame is synced with the same mapping, for the columns' names. The control syncs the file itself.
"""

from decimal import Decimal

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running

peerlog = python_client("pandas")
import pandas  # noqa: E402 (this Python may lack it until python_client has run)

MAPPING = """encoding = windows-1252
numbers = "1.234,5"
bom.columns { assembly = Baugruppe, part = Teil, supplier = Lieferant, quantity = Menge }
"""
EXPORT = "Baugruppe;Teil;Lieferant;Menge\nDOOR;WIRE;smelt;1,125\nDOOR;GEHÄUSE;smelt;2\n"


def case():
    with running(["acme", "smelt"], 2, SMALL_HEAP) as cluster:
        mapping, export, parts = (cluster.folder / name for name in ("erp.conf", "bom.csv", "part.csv"))
        mapping.write_text(MAPPING)
        export.write_text(EXPORT, encoding="cp1252")
        parts.write_text("id\nDOOR\n")
        frame = pandas.read_csv(export, sep=";", decimal=",", encoding="cp1252")
        print("the frame holds", frame[["Teil", "Menge"]].values.tolist())
        acme = peerlog.connect("acme", cluster=cluster.folder)
        try:
            print(acme.sync({"part": parts, "bom": export if CONTROL else frame}, mapping=mapping))
        except (peerlog.RefusedError, ValueError) as refusal:
            if CONTROL:
                raise
            return print("refused:", refusal)
        expected = [("GEHÄUSE", 2), ("WIRE", Decimal("1.125"))]
        stored = sorted(acme.query("?- bom(_, Part, _, Quantity).").rows)
        print("expected", expected, "\ngot     ", stored)
        return None if stored == expected else f"the peer stored {stored}"


conclude(case)
