"""A line has an uncertified second source under `SupplierAlt`. Control: under `Supplier alt`."""

from _week import HEADERS, Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    w.sync("acme", part=["DOOR"], outside=["Alder", "Birch"], site_certificate=[site("acme"), site("Alder")])
    column = "SupplierAlt" if trigger else "Supplier alt"
    w.run("acme", "sync", w.file("bom.csv", f"{HEADERS['bom']},{column}\nDOOR,PIN,Alder,1,Birch\n"))
    return w.audit("DOOR") == 6


main(case)
