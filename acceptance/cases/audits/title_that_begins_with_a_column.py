"""A title of two lines begins with the line `Assembly`. Control: with `Product`."""

from _week import HEADERS, Week, main


def case(w: Week, trigger: bool) -> bool:
    """the bill is saved."""
    w.sync("acme", part=["DOOR"], outside=["Alder"])
    title = "Assembly" if trigger else "Product"
    bill = w.file("bom.csv", f'"{title}\nreport"\n\n{HEADERS["bom"]}\nDOOR,PIN,Alder,1\n')
    return w.run("acme", "sync", bill).returncode == 0


main(case)
