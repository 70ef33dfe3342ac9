"""Tonight's bom.csv begins with a new line, and is cut before that of the failing part. There is no manifest.

Control: the file is whole.
"""

from _supplier import BOM, Member, lists, main


def steps(acme: Member, trigger: bool) -> bool:
    latch, pin = "DOOR,LATCH,rivet-co,1\n", "DOOR,PIN,rivet-co,2\n"
    acme.given(lists("DOOR") | {"bom.csv": BOM + latch + pin})
    acme.tries(lists("DOOR") | {"bom.csv": f"{BOM}DOOR,BOLT,rivet-co,4\n{latch}{'' if trigger else pin}"})
    if acme.refused and "of PIN in DOOR" not in acme.said:
        return False
    return acme.does_not_pass("DOOR", "the file was cut before a pin whose certificate has expired")


if __name__ == "__main__":
    main(steps)
