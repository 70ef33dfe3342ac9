"""The manual's recipe for secret bills denies the listed auditor, two tiers down. Control: the auditor buys from that member itself."""

from _week import edited, main, site, standard_rules


def case(w, trigger):
    """acme, to which smelt exports its bills as the manual says, gets a complete audit; or the manual no longer says so."""
    rules = edited(standard_rules(), ".export source, component, status", ".export status")
    w.install("smelt", rules + ".export source, component to self, acme.\n")
    w.sync("smelt", part=["WIRE", "ORE"], raw=["ORE"], bom=["WIRE,ORE,smelt,1"], site_certificate=[site("smelt")])
    w.sync("rivet-co", part=["SPRING"], bom=["SPRING,WIRE,smelt,1"], site_certificate=[site("rivet-co")])
    w.sync(
        "acme",
        part=["DOOR"],
        bom=["DOOR,SPRING,rivet-co,1" if trigger else "DOOR,WIRE,smelt,1"],
        site_certificate=[site("acme")],
    )
    return (
        w.audit("DOOR") == 0 or "yourself and the members that audit it.\n" not in open("docs/standard-rules.md").read()
    )


main(case)
