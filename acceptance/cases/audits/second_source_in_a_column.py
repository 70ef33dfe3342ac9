"""A line has an uncertified second source under `Supplier 2`. Control: it has a line of its own."""

from _week import HEADERS, Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    w.sync("acme", part=["DOOR"], outside=["Alder", "Birch"], site_certificate=[site("acme"), site("Alder")])
    lines = "DOOR,PIN,Alder,1,Birch\n" if trigger else "DOOR,PIN,Alder,1,\nDOOR,PIN,Birch,1,\n"
    w.run("acme", "sync", w.file("bom.csv", f"{HEADERS['bom']},Supplier 2\n{lines}"))
    return w.audit("DOOR") == 6


main(case)
