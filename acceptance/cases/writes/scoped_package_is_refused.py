"""A revision adds @types/react beside react. Control: it adds @types/node."""

from _documents import imports, part, product
from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """the revision is taken, since it lists the two as different components."""
    acme.given(site_certificate=[site("acme")])
    react = part("react", None, part("loose-envify", None))
    need(imports(acme, product("APP", react)), "the first import was refused")
    return imports(acme, product("APP", react, part("@types/react" if trigger else "@types/node", None)))


main(case)
