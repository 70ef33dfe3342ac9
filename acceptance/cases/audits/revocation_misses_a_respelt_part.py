"""Under a site certificate, a part whose number loses its zeros escapes its revocation. Control: it has a certificate of its own."""

from _week import certificate, day, main, need, site


def case(w, trigger):
    """the second night is refused, or the door still fails."""

    def night(leaf, must):
        cover = (
            {"site_certificate": [site("acme")]}
            if trigger
            else {"certificate": [certificate("DOOR"), certificate(leaf)]}
        )
        w.sync(
            "acme",
            must=must,
            part=["DOOR", leaf],
            raw=[leaf],
            bom=[f"DOOR,{leaf},acme,2"],
            revoked=[f"00417,AS9100,{day(-3)}"],
            **cover,
        )

    night("00417", True)
    need(w.audit("DOOR") == 6, "the revocation does not count")
    night("417", False)
    return w.audit("DOOR") == 6


main(case)
