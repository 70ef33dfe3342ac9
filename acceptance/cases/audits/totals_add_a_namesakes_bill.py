"""A maker sells its own PIN, and buys another from a non-member. Control: it lists its products."""

from _week import Week, main, need


def case(w: Week, trigger: bool) -> bool:
    """ROD has the total 2, or none."""
    w.sync("smelt", part=["ROD"], raw=["ROD"])
    w.sync(
        "rivet-co",
        part=["HINGE", "PIN"],
        outside=["Pinco"],
        bom=["PIN,ROD,smelt,1", "HINGE,PIN,Pinco,10"],
        **({} if trigger else {"product": ["HINGE", "PIN"]}),
    )
    w.sync("acme", part=["DOOR"], bom=["DOOR,PIN,rivet-co,2", "DOOR,HINGE,rivet-co,1"])
    totals = {row["Part"]: row["Quantity"] for row in w.form("quantities", "DOOR")[1]}
    need("ROD" in totals, "ROD should have a row")
    return totals["ROD"] == "2" or totals["ROD"].startswith("no total: PIN")


main(case)
