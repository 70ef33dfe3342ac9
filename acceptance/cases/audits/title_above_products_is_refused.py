"""A title stands above products that all have one family. Control: there is no title."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is saved."""
    w.sync("acme", part=["WING", "DOOR", "TAIL"])
    text = ("Acme Aerospace Ltd,\n" if trigger else "") + "id,Family\nWING,K7\nDOOR,K7\nTAIL,K7\n"
    return w.run("acme", "sync", w.file("product.csv", text)).returncode == 0


main(case)
