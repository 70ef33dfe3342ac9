"""The refusal of a column such as Obsolete advises a mapping that also drops the lines which say No."""

import re

from _supplier import lists, main


def steps(acme, trigger):
    files = lists("DOOR") | {
        "bom.csv": "assembly,part,supplier,quantity,Obsolete\nDOOR,LATCH,rivet-co,1,\n"
        f"DOOR,PIN,rivet-co,2,{'No' if trigger else ''}\nDOOR,BOLT,rivet-co,1,Yes\n"
    }
    if not acme.run("sync", files):
        advice = re.search(r"(only|skip) \{[^}]*\}", acme.said)
        if not advice or "..." in advice[0]:
            return True  # It leaves the values to the user.
        acme.tries(files | {"erp.conf": f"bom {{ {advice[0]} }}"})
    return acme.does_not_pass("DOOR", "the expired PIN is not obsolete")


if __name__ == "__main__":
    main(steps)
