"""A supplier has the standard rules of 0.3.0, but calls `revoked` `withdrawal`, and has given it a column for the reason.

It revokes PIN, and has a site certificate. In the control, the table has that column and its old name.
"""

import re
import sys

from _earlier_rules import EARLIER, form, main, passes, site

TABLE = "revoked" if "--control" in sys.argv else "withdrawal"


def widened(atom):
    return f"{TABLE}({atom[1]}, {'reason: text' if ':' in atom[1] else '_'})"


def steps(nodes):
    nodes.put_rules("rivet-co", re.sub(r"\brevoked\(([^()]*)\)", widened, EARLIER.read_text()))
    nodes.write(
        "rivet-co",
        add={
            "part": [["PIN"]],
            "raw": [["PIN"]],
            "standard": [["ISO 9001"]],
            "certificate": [["PIN", "AS9100", "2099-12-31", "2020-01-01"]],
            "site_certificate": [site("rivet-co", "ISO 9001")],
        },
    )
    nodes.write(
        "acme",
        add={
            "part": [["DOOR"]],
            "standard": [["ISO 9001"]],
            "bom": [["DOOR", "PIN", "rivet-co", 1]],
            "site_certificate": [site("acme", "AS9100")],
        },
    )
    if not passes(form(nodes, "upstream", "DOOR")):
        raise RuntimeError("a sound product fails")
    nodes.write("rivet-co", add={TABLE: [["PIN", "AS9100", "2024-06-01", "cracks"]]})
    return "the revoked PIN is no finding" if passes(form(nodes, "upstream", "DOOR")) else ""


if __name__ == "__main__":
    main(steps)
