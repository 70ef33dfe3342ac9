"""A load uses a part that an old revision called empty. Control: that revision only named it."""

from _documents import LATCH, imports, part, product
from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """WING does not pass, since no source says what is in GEARBOX."""
    acme.given(site_certificate=[site("acme")])
    first = product("DOOR", LATCH, part("GEARBOX", "acme"), empty="GEARBOX" if trigger else None)
    need(imports(acme, first) and imports(acme, product("DOOR", LATCH)), "an import was refused")
    need(acme.load(part=["WING"], bom=["WING,GEARBOX,acme,1"]), "the load was refused")
    return not acme.passes("WING")


main(case)
