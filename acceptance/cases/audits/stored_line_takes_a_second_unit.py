"""A bill has 1 kg and 1 piece of GLUE, and the first is stored. Control: neither is."""

from _week import HEADERS, Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """the sync is refused."""
    w.sync("acme", part=["DOOR", "GLUE"], raw=["GLUE"], site_certificate=[site("acme")])
    mapping = ["--map", w.file("erp.conf", "bom.repeated = one")]
    first = f"{HEADERS['bom']},unit\nDOOR,GLUE,acme,1,kg\n"
    if trigger:
        w.run("acme", "sync", w.file("bom.csv", first), *mapping, must=True)
    done = w.run("acme", "sync", w.file("bom.csv", first + "DOOR,GLUE,acme,1,EA\n"), *mapping)
    w.form("quantities", "DOOR")
    return done.returncode == 2


main(case)
