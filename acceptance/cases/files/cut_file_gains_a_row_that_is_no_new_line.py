"""Tonight's bom.csv has a new quantity for LATCH, as an ended row and a valid one. It is cut before the failing PIN.

So it has as many rows as last night's, and no new line. There is no manifest. Control: the file is whole.
"""

from _supplier import Member, lists, main

HEADER = "assembly,part,supplier,quantity,from,to\n"
PIN = "DOOR,PIN,rivet-co,2,2020-01-01,\n"


def steps(acme: Member, trigger: bool) -> bool:
    others = lists("DOOR") | {"erp.conf": "bom.columns { valid_from = from, valid_to = to }"}
    acme.given(others | {"bom.csv": f"{HEADER}DOOR,LATCH,rivet-co,1,2020-01-01,\n{PIN}"})
    latches = "DOOR,LATCH,rivet-co,1,2020-01-01,2024-12-31\nDOOR,LATCH,rivet-co,2,2025-01-01,\n"
    acme.tries(others | {"bom.csv": HEADER + latches + ("" if trigger else PIN)})
    return acme.does_not_pass("DOOR", "the file was cut before a pin whose certificate has expired")


if __name__ == "__main__":
    main(steps)
