"""A component with a blank supplier has a number that the files call raw. Control: its supplier is named."""

from _documents import imports, part, product
from _writes import Member, main, site


def case(acme: Member, trigger: bool) -> bool:
    """a refusal or a finding, since nothing says that acme makes this PIN."""
    acme.given(part=["PIN"], raw=["PIN"], site_certificate=[site("acme")])
    door = product("DOOR", part("PIN", "" if trigger else "rivet-co"))
    return not (imports(acme, door) and acme.passes("DOOR"))


main(case)
