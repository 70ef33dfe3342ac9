"""A line leaves one file, beside another that is sorted by part and has no last line break. Control: it has one."""

from _week import HEADERS, Week, main


def case(w: Week, trigger: bool) -> bool:
    """the second night is saved."""
    first = ["DOOR,BOLT,Alder,1", "WING,CLIP,Alder,1", "DOOR,NUT,Alder,2", "WING,PIN,Alder,2"]
    second = ["TAIL,RIVET,Alder,1", "TAIL,SHIM,Alder,1"]
    w.sync("acme", product=["DOOR", "WING", "TAIL"], outside=["Alder"], bom=first + second)
    north = w.file("north.csv", "\n".join([HEADERS["bom"], *first]) + ("" if trigger else "\n"))
    south = w.file("south.csv", f"{HEADERS['bom']}\n{second[0]}\n")
    return w.run("acme", "sync", "--into", "bom", north, south).returncode == 0


main(case)
