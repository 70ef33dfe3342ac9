"""coming_line.csv is synced, and then the unchanged bom.csv. Control: the unchanged part.csv."""

from _week import Week, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """the coming line stays, or the sync says that it goes."""
    bill, parts = {"bom": ["DOOR,LEAF,acme,1"]}, {"part": ["DOOR", "LEAF"]}
    w.sync("acme", raw=["LEAF"], site_certificate=[site("acme")], **bill, **parts)
    w.run("acme", "sync", w.file("coming_line.csv", f"assembly,part,supplier,day\nDOOR,NEW,acme,{day(5)}\n"), must=True)
    done = w.sync("acme", must=False, **(bill if trigger else parts))
    return "coming" in (done.stdout + done.stderr).replace(str(w.folder), "") or w.audit("DOOR", "--today", day(6)) == 6


main(case)
