"""A product's name has the second line `STEEL, PAINTED`. Control: `STEEL`."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is saved."""
    w.sync("acme", part=["DOOR"])
    finish = "STEEL, PAINTED" if trigger else "STEEL"
    return w.run("acme", "sync", w.file("product.csv", f'id,name\nDOOR,"CARGO DOOR\n{finish}"\n')).returncode == 0


main(case)
