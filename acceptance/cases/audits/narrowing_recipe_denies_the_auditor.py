"""The manual's recipe for secret bills denies the listed auditor, two tiers down. Control: the auditor buys from that member itself."""

from _week import edited, main, site, standard_rules


def case(w, trigger):
    """acme, to which smelt exports its bills as the manual says, gets a complete audit."""
    rules = edited(standard_rules(), ".export source, component, status", ".export status")
    lists_buyers = "and those that buy from you directly" in open("docs/standard-rules.md").read()
    readers = 'self, acme, "rivet-co"' if lists_buyers else "self, acme"
    w.install("smelt", rules + f".export source, component to {readers}.\n")
    w.sync("smelt", part=["WIRE", "ORE"], raw=["ORE"], bom=["WIRE,ORE,smelt,1"], site_certificate=[site("smelt")])
    w.sync("rivet-co", part=["SPRING"], bom=["SPRING,WIRE,smelt,1"], site_certificate=[site("rivet-co")])
    w.sync(
        "acme",
        part=["DOOR"],
        bom=["DOOR,SPRING,rivet-co,1" if trigger else "DOOR,WIRE,smelt,1"],
        site_certificate=[site("acme")],
    )
    return w.audit("DOOR") == 0


main(case)
