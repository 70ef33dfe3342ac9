"""Titles that are plainly no rows must be taken."""

from _supplier import BOM, lists, main


def steps(acme, trigger):
    acme.given(lists("DOOR WING"))
    titled = [
        ("product.csv", "Products\n", "id\nDOOR\nWING\n"),
        ("product.csv", "Parts list\n", "id\nDOOR\n"),
        ("bom.csv", "Company:,Acme,Printed:,2026-01-05\n\n", BOM + "DOOR,BOLT,rivet-co,1\n"),
    ]
    return all([acme.run("load", {name: title * trigger + rows}) for name, title, rows in titled])


if __name__ == "__main__":
    main(steps)
