"""A cut takes 13 of DOOR's 15 lines, and a new product has the same parts. Control: it has others."""

from _week import Week, certificate, main, need


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    parts = [f"BOLT-{number}" for number in range(10, 25)]
    door = [f"DOOR,{part},acme,1" for part in parts]
    papers = [certificate(part) for part in ["DOOR", *parts[:2]]]
    w.sync("acme", part=["DOOR", "AFT-DOOR", *parts], raw=parts, bom=door, certificate=papers)
    need(w.audit("DOOR") == 6, "DOOR has no finding")
    variant = [f"AFT-DOOR,{part if trigger else 'LONG-' + part},acme,1" for part in parts]
    w.sync("acme", bom=variant + door[:2], must=False)
    return w.audit("DOOR") == 6


main(case)
