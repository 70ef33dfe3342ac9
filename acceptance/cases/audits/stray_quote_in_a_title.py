"""A report of two pages has a stray quote in its first title, and an inch mark. Control: no stray quote."""

from _week import HEADERS, Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass without PIN, which has no bill."""
    w.sync("acme", part=["DOOR", "PIN", "NUT"], raw=["NUT"], site_certificate=[site("acme")])
    header = HEADERS["bom"] + ",name"
    title = '"All bills' if trigger else "All bills"
    lines = [title, header, 'DOOR,PIN,acme,1,pin 2"', header, "DOOR,NUT,acme,1,nut", ""]
    w.run("acme", "sync", w.file("bom.csv", "\n".join(lines)))
    return w.audit("DOOR") == 6


main(case)
