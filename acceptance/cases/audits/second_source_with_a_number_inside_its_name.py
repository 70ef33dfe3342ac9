"""A line has an uncertified second source under `Supplier 2 name`. Control: under `Supplier name 2`."""

from _week import HEADERS, Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    w.sync("acme", part=["DOOR"], outside=["Alder", "Birch"], site_certificate=[site("acme"), site("Alder")])
    column = "Supplier 2 name" if trigger else "Supplier name 2"
    w.run("acme", "sync", w.file("bom.csv", f"{HEADERS['bom']},{column}\nDOOR,PIN,Alder,1,Birch\n"))
    return w.audit("DOOR") == 6


main(case)
