"""The first column's name has two lines, as a spreadsheet wraps it. Control: it has one."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is saved."""
    w.sync("acme", part=["DOOR"])
    name = "Product\nname" if trigger else "Product name"
    return w.run("acme", "sync", w.file("product.csv", f'"{name}",id\nCargo door,DOOR\n')).returncode == 0


main(case)
