"""Tonight's bom.csv ends with the same line as last night's, which now has its last day. Another line has a new part.

In the control, that other line is unchanged.
"""

from _supplier import Member, lists, main

HEADER = "assembly,part,supplier,quantity,from,to\n"


def night(first, last_day):
    rows = f"GATE,{first},rivet-co,1,2020-01-01,\nDOOR,LATCH,rivet-co,1,2020-01-01,\nDOOR,PIN,rivet-co,2,2020-01-01,{last_day}\n"
    return lists("DOOR GATE") | {
        "bom.csv": HEADER + rows,
        "erp.conf": "bom.columns { valid_from = from, valid_to = to }",
    }


def steps(acme: Member, trigger: bool) -> bool:
    acme.given(night("LATCH", ""))
    acme.tries(night("BOLT" if trigger else "LATCH", "2024-12-31"))
    return not acme.refused


if __name__ == "__main__":
    main(steps)
