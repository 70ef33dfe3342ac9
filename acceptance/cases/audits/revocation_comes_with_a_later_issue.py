"""A revocation comes on the night that its certificate's day of issue moves past it. Control: a night sooner."""

from _week import Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """neither PIN nor NUT passes."""
    parts = ["PIN", "NUT"]
    w.sync("acme", part=parts, raw=parts, certificate=[certificate(each) for each in parts])
    w.sync("rivet-co", part=parts, raw=parts, certificate=[certificate(each) for each in parts])
    for peer, verb, part in [("acme", "sync", "PIN"), ("rivet-co", "load", "NUT")]:
        revoked = [f"{part},AS9100,{day(-3)}"]
        if not trigger:
            w.sync(peer, verb=verb, revoked=revoked)
        redated = [certificate(each, issued=-2 if each == part else -400) for each in parts]
        if w.sync(peer, verb=verb, certificate=redated, revoked=revoked, must=False).returncode == 2:
            w.sync(peer, verb=verb, revoked=revoked)
    return [w.audit("PIN"), w.audit("NUT", peer="rivet-co")] == [6, 6]


main(case)
