"""A title stands above products that all have one family. Control: there is no title."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is saved, once the mapping ignores the family."""
    w.sync("acme", part=["WING", "DOOR", "TAIL"])
    text = ("Acme Aerospace Ltd,\n" if trigger else "") + "id,Family\nWING,K7\nDOOR,K7\nTAIL,K7\n"
    return w.sync_as_advised(w.file("product.csv", text)).returncode == 0


main(case)
