"""A title stands above products that all have one family. Control: there is no title."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is saved, at least once an empty line sets its title off, as the refusal asks."""
    w.sync("acme", part=["WING", "DOOR", "TAIL"])
    text = ("Acme Aerospace Ltd,\n" if trigger else "") + "id,Family\nWING,K7\nDOOR,K7\nTAIL,K7\n"
    done = w.sync_as_advised(w.file("product.csv", text))
    if "add an empty line below it" in done.stderr:
        done = w.sync_as_advised(w.file("product.csv", text.replace("Ltd,\n", "Ltd,\n\n")))
    return done.returncode == 0 and len(w.cluster.query("acme", "?- product(P).", token="owner").rows) == 3


main(case)
