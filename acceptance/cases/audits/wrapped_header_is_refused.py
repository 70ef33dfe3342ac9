"""The first column's name has two lines, as a spreadsheet wraps it. Control: it has one."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is saved, with multiline and that column ignored."""
    w.sync("acme", part=["DOOR"])
    name = "Product\nname" if trigger else "Product name"
    products = w.file("product.csv", f'"{name}",id\nCargo door,DOOR\n')
    return w.sync_as_advised(products, "multiline = true").returncode == 0


main(case)
