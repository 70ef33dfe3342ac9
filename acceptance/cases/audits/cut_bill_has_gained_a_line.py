"""bom.csv breaks off inside a line, on a night when that bill has gained one. Control: it has gained none."""

from _week import HEADERS, Week, certificate, main, need


def case(w: Week, trigger: bool) -> bool:
    """the sync is refused, and DOOR still fails for BAD."""
    good = ["NEW", "PIN", "NUT"]
    lines = [f"DOOR,{part},acme,12" for part in [*good, "BAD"]]
    papers = [certificate(part) for part in ["DOOR", *good]]
    w.sync("acme", part=["DOOR", "BAD", *good], raw=["BAD", *good], certificate=papers, bom=lines[1:])
    need(w.audit("DOOR") == 6, "DOOR should fail")
    cut = "\n".join([HEADERS["bom"], *lines[0 if trigger else 1 : -1]])[:-1]
    w.run("acme", "sync", w.file("bom.csv", cut))
    return w.audit("DOOR") == 6


main(case)
