"""A line that starts in five days misspells its assembly. Control: it is spelt rightly."""

from _week import HEADERS, Week, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """the sync is refused, or DOOR does not pass once the line is due."""
    w.sync("acme", part=["DOOR", "HINGE", "LEAF"], raw=["LEAF"], site_certificate=[site("acme")])
    coming = f"{'Hinge' if trigger else 'HINGE'},BAD,acme,1,{day(5)}"
    bom = w.file("bom.csv", f"{HEADERS['bom']},start\nDOOR,HINGE,acme,1,\nHINGE,LEAF,acme,1,\n{coming}\n")
    done = w.run("acme", "sync", bom, "--map", w.file("erp.conf", "bom.columns.valid_from = start"))
    return done.returncode == 2 or w.audit("DOOR", "--today", day(6)) == 6


main(case)
