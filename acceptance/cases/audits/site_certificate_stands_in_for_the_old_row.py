"""A revoked certificate's day of issue moves, and the site certificate has its two days. Control: another last day."""

from _week import Week, certificate, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """PIN passes after neither a load nor a sync."""
    exits = []
    for peer, verb in [("acme", "load"), ("smelt", "sync")]:
        sites, revoked = [site(peer, until=900 if trigger else 800)], [f"PIN,AS9100,{day(-100)}"]
        w.sync(
            peer, part=["PIN"], raw=["PIN"], site_certificate=sites, certificate=[certificate("PIN")], revoked=revoked
        )
        w.sync(peer, verb=verb, must=False, certificate=[certificate("PIN", issued=-5)])
        exits.append(w.audit("PIN", peer=peer))
    return exits == [6, 6]


main(case)
