"""In SPDX, a test of PIN links a file of PIN. Control: it links nothing."""

from _documents import imports
from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """DOOR does not pass, since its PIN has expired."""
    acme.given(site_certificate=[site("acme")])
    links = ["DOCUMENT DESCRIBES DOOR", "PIN CONTAINS LIB", "TEST TEST_OF PIN"]
    if trigger:
        links.append("TEST STATIC_LINK LIB")
    document = {
        "spdxVersion": "SPDX-2.3",
        "packages": [
            {"SPDXID": "SPDXRef-DOOR", "name": "DOOR"},
            {"SPDXID": "SPDXRef-PIN", "name": "PIN", "supplier": "Organization: rivet-co"},
            {"SPDXID": "SPDXRef-LATCH", "name": "LATCH", "supplier": "Organization: rivet-co"},
        ],
        "files": [{"SPDXID": f"SPDXRef-{name}", "fileName": name} for name in ("LIB", "TEST")],
        "relationships": [
            {"spdxElementId": f"SPDXRef-{start}", "relationshipType": kind, "relatedSpdxElement": f"SPDXRef-{end}"}
            for start, kind, end in map(str.split, links)
        ],
    }
    need(imports(acme, document), "the import was refused")
    return not acme.passes("DOOR")


main(case)
