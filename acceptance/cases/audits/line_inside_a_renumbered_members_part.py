"""A flat bill adds GREASE to a member's part, under the buyer's number. Control: under the maker's."""

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """the sync is refused, or DOOR fails for GREASE."""
    w.sync("rivet-co", part=["LATCH"], raw=["LATCH"], site_certificate=[site("rivet-co")])
    w.file("makers.csv", "part,maker_part\n500121,LATCH\n")
    latch = "500121" if trigger else "LATCH"
    done = w.sync(
        "acme",
        "--map",
        w.file("erp.conf", "parts.file = makers.csv"),
        must=False,
        part=["DOOR", latch],
        product=["DOOR"],
        outside=["Greaseco"],
        site_certificate=[site("acme")],
        bom=[f"DOOR,{latch},rivet-co,1", f"{latch},GREASE,Greaseco,1"],
    )
    return done.returncode == 2 or w.audit("DOOR") == 6


main(case)
