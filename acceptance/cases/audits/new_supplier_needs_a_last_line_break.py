"""A file sorted by part, with no last line break, changes a supplier. Control: it has the line break."""

from _week import HEADERS, Week, main


def case(w: Week, trigger: bool) -> bool:
    """the second night is saved."""
    rest = ["WING,CLIP,Alder,1", "DOOR,NUT,Alder,2", "WING,PIN,Alder,2"]
    w.sync("acme", product=["DOOR", "WING"], outside=["Alder", "Birch"], bom=["DOOR,BOLT,Alder,1", *rest])
    text = "\n".join([HEADERS["bom"], "DOOR,BOLT,Birch,1", *rest]) + ("" if trigger else "\n")
    return w.run("acme", "sync", w.file("bom.csv", text)).returncode == 0


main(case)
