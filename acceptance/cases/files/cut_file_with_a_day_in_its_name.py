"""Two files of bills have the day in their names. Tonight the first begins with a new line, and is cut before the failing PIN.

There is no manifest. Control: the file is whole.
"""

from _supplier import BOM, Member, lists, main

LATCH, PIN = "DOOR,LATCH,rivet-co,1\n", "DOOR,PIN,rivet-co,2\n"


def night(day, doors):
    bills = {f"bom-doors-{day}.csv": BOM + doors, f"bom-gates-{day}.csv": BOM + "GATE,LATCH,rivet-co,1\n"}
    return lists("DOOR GATE") | bills | {"erp.conf": 'bom.file = "bom-*.csv"'}


def steps(acme: Member, trigger: bool) -> bool:
    acme.given(night("0109", LATCH + PIN))
    acme.tries(night("0110", "DOOR,BOLT,rivet-co,4\n" + LATCH + ("" if trigger else PIN)))
    return acme.does_not_pass("DOOR", "the file was cut before a pin whose certificate has expired")


if __name__ == "__main__":
    main(steps)
