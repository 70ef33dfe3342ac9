"""LATCH is both made and bought, and the product with the own one is retired. Control: it stays."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the second night is saved."""
    w.file("sources.csv", "part,supplier,maker_part\nLATCH,rivet-co,RC-1\nLATCH,self,\n")
    mapping = ("--map", w.file("erp.conf", 'parts.file = "sources.csv"'))
    products = ["DOOR", "WING"]
    lines = ["DOOR,LATCH,acme,1", "WING,LATCH,rivet-co,1", "LATCH,PIN,Alder,1"]
    w.sync("acme", *mapping, product=products, part=[*products, "LATCH"], outside=["Alder"], bom=lines)
    first = 1 if trigger else 0
    return w.sync("acme", *mapping, product=products[first:], bom=lines[first:], must=False).returncode == 0


main(case)
