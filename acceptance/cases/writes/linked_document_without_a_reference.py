"""A component links to a document of its own, and has no bom-ref. Control: it has one."""

from _documents import LATCH, imports, part, product
from _writes import Member, main, site


def case(acme: Member, trigger: bool) -> bool:
    """a refusal, since one line would be taken for all of FRAME's bill."""
    acme.given(site_certificate=[site("acme")])
    frame = part("FRAME", "acme", LATCH) | {"externalReferences": [{"type": "bom", "url": "frame.json"}]}
    if trigger:
        del frame["bom-ref"]
    return not (imports(acme, product("DOOR", frame)) and acme.passes("DOOR"))


main(case)
