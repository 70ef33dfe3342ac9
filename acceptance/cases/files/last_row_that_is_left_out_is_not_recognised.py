"""In an indented bill, PIN moves from DOOR to GATE. The file is whole, and still ends with DOOR's row, which has ended.

In the control, GATE gains LATCH instead.
"""

from _supplier import Member, lists, main

HEADER = "level,part,supplier,quantity,from,to\n"


def night(gained, last_day):
    rows = [(0, "GATE", ""), (1, "BOLT", ""), *gained, (0, "DOOR", ""), (1, "LATCH", ""), (1, "PIN", last_day)]
    lines = [f"{level},{part},{'rivet-co' if level else 'acme'},1,2020-01-01,{to}\n" for level, part, to in rows]
    return lists("DOOR GATE") | {
        "bom.csv": HEADER + "".join(lines),
        "erp.conf": "bom.columns { level = level, valid_from = from, valid_to = to }",
    }


def steps(acme: Member, trigger: bool) -> bool:
    acme.given(night([], ""))
    acme.tries(night([(1, "PIN" if trigger else "LATCH", "")], "2024-12-31"))
    return not acme.refused


if __name__ == "__main__":
    main(steps)
