"""The buyer has waived PIN for not being listed. Its maker lists and revokes it, and then drops it with its revocation.

The buyer's DOOR still has PIN, whose revocation was never lifted, and the waiver does not name `revoked`.
In the control the maker keeps the revocation.
"""

import sys
import traceback

import cluster
from _earlier_rules import PRESENT, form, passes, site

PIN = {"part": [["PIN"]], "raw": [["PIN"]], "certificate": [["PIN", "AS9100", "2099-12-31", "2020-01-01"]]}
REVOCATION = {"revoked": [["PIN", "AS9100", "2024-06-01"]]}
REASONS = "not_listed no_certificate no_bill unknown_contents"


def case(trigger):
    with cluster.running(["acme", "rivet-co"], 2, "-Xmx512m") as nodes:
        for peer in nodes.peers:
            nodes.put_rules(peer, PRESENT.read_text())
        nodes.write("rivet-co", add={"part": [["SHIM"]], "raw": [["SHIM"]]})
        door = {
            "part": [["DOOR"]],
            "bom": [["DOOR", "PIN", "rivet-co", 1]],
            "site_certificate": [site("acme", "AS9100")],
        }
        nodes.write(
            "acme", add=door | {"waiver": [["PIN", "rivet-co", "Old stock", "Quality", "2099-12-31", "", REASONS]]}
        )
        nodes.write("rivet-co", add=PIN | REVOCATION)
        if passes(form(nodes, "upstream", "DOOR")):
            raise RuntimeError("the revocation does not count")
        try:
            nodes.write("rivet-co", remove=PIN | REVOCATION if trigger else PIN)
        except cluster.Refused as refusal:
            if "allow_withdrawals" not in refusal.body:
                raise
        return passes(form(nodes, "upstream", "DOOR"))


if __name__ == "__main__":
    try:
        bug = case("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the bug shows: the waiver accepts the revoked PIN" if bug else "right")
    sys.exit(1 if bug else 0)
