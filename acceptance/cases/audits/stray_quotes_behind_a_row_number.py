"""Stray quotes swallow HATCH, in a file whose rows are numbered. Control: they are not."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is refused, or HATCH is a product."""
    w.sync("acme", part=["DOOR", "HATCH"])
    lines = [("No,", "id,name,note"), ("1,", 'DOOR,door,"new'), ("2,", 'HATCH,hatch 24"')]
    text = "".join(f"{number if trigger else ''}{line}\n" for number, line in lines)
    done = w.run("acme", "sync", w.file("product.csv", text))
    return done.returncode == 2 or ("HATCH",) in w.cluster.query("acme", "?- product(P).", token="owner").rows


main(case)
