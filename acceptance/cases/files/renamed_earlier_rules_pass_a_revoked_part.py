"""A supplier has the standard rules of 0.3.0, but has renamed `basis` and `revoked`. It revokes PIN, and has a site certificate.

The buyer's DOOR must pass before the revocation, and not after it. In the control, nothing is renamed.
"""

import re
import sys

from _earlier_rules import EARLIER, form, main, passes, site


def steps(nodes):
    prefix = "" if "--control" in sys.argv else "our_"
    nodes.put_rules("rivet-co", re.sub(r"\b(basis|revoked)\(", prefix + r"\1(", EARLIER.read_text()))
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
        return "a sound product fails"
    nodes.write("rivet-co", add={prefix + "revoked": [["PIN", "AS9100", "2024-06-01"]]})
    answer = form(nodes, "upstream", "DOOR")
    return "" if answer["status"] == "complete" and answer["findings"] == 1 else "the revoked PIN is no finding"


if __name__ == "__main__":
    main(steps)
