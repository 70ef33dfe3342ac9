"""A buyer loads a revocation of a non-member's renumbered part. Control: together with the bill."""

from _week import Week, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """the revocation is refused, or DOOR fails."""
    w.file("makers.csv", "part,maker_part\n500130,TAPE\n")
    mapping = ["--map", w.file("erp.conf", "parts.file = makers.csv")]
    bill = {"bom": ["DOOR,500130,Tapeco,1"]}
    w.sync(
        "acme",
        *mapping,
        part=["DOOR", "500130"],
        outside=["Tapeco"],
        site_certificate=[site("acme"), site("Tapeco")],
        **bill,
    )
    done = w.sync(
        "acme", *mapping, verb="load", must=False, revoked=[f"500130,AS9100,{day(-3)}"], **({} if trigger else bill)
    )
    return done.returncode == 2 or w.audit("DOOR") == 6


main(case)
