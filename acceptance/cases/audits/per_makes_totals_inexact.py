"""A quantity `per` 3 assemblies is rounded in silence, so the total is not exact. Control: per 4."""

from _week import main


def case(w, trigger):
    """12 hinges at one sheet per 3 need 4 sheets (per 4, 3 sheets); or the file is refused, or the rounding is told."""
    per = 3 if trigger else 4
    w.sync("acme", part=["DOOR", "HINGE", "SHEET"], raw=["SHEET"])
    bom = w.file("bom.csv", f"assembly,part,supplier,quantity,Base\nDOOR,HINGE,acme,12,1\nHINGE,SHEET,acme,1,{per}\n")
    done = w.run("acme", "sync", "--map", w.file("erp.conf", "bom.columns.per = Base\n"), bom)
    totals = {row["Part"]: row["Quantity"] for row in w.form("quantities", "DOOR")[1]}
    return done.returncode == 2 or "round" in done.stderr or totals["SHEET"] == str(12 // per)


main(case)
