"""`expiring` misses a dated change in the bill of an assembly that has a waiver. Control: it has none."""

from _week import certificate, day, main, need, standard_rules


def case(w, trigger):
    """`expiring DOOR 30` has a row, since the door fails in 10 days."""
    w.install("rivet-co", standard_rules() + f'component("LATCH", "CLIP", self, 1, self) :- today >= {day(10)}.\n')
    w.sync(
        "rivet-co",
        part=["LATCH", "PIN", "CLIP"],
        raw=["PIN", "CLIP"],
        bom=["LATCH,PIN,rivet-co,1"],
        certificate=[certificate("PIN"), certificate("LATCH")],
    )
    w.sync(
        "acme",
        part=["DOOR"],
        bom=["DOOR,LATCH,rivet-co,1"],
        certificate=[certificate("DOOR")],
        waiver=[f"LATCH,rivet-co,renewal is under way,quality,{day(200)}"] * trigger,
    )
    need(w.audit("DOOR") == 0 and w.audit("DOOR", "--today", day(10)) == 6, "the door should pass now, and fail then")
    return len(w.form("expiring", "DOOR", 30)[1]) > 0


main(case)
