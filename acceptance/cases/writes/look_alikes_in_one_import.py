"""Two documents of one import spell an assembly differently. Control: they are imported in turn."""

from _documents import PIN, imports, part, product
from _writes import Member, main, site


def case(acme: Member, trigger: bool) -> bool:
    """a refusal, since DOOR would pass without the PIN in its gearbox."""
    acme.given(site_certificate=[site("acme")])
    wing = product("WING", part("GEARBOX", "acme", PIN))
    door = product("DOOR", part("Gear-Box", "acme"), empty="Gear-Box")
    taken = imports(acme, wing, door) if trigger else imports(acme, wing) and imports(acme, door)
    return not (taken and acme.passes("DOOR"))


main(case)
