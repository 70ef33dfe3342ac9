"""Stray quotes join two rows of product.csv, and a space follows the second's comma. Control: none does."""

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """the portfolio fails for HATCH."""
    w.sync("acme", part=["DOOR", "HATCH"], product=["DOOR", "HATCH"], raw=["DOOR"], site_certificate=[site("acme")])
    space = " " if trigger else ""
    w.run("acme", "sync", w.file("product.csv", f'id,Name\nDOOR,"Big door\nHATCH,{space}hatch 24"\n'))
    return w.audit("--all") == 6


main(case)
