"""Release 0.2.0 imported GEARBOX as raw, and a revision stops calling it empty. Control: this release imported it."""

import json

from _documents import imports, part, product
from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """Once the revision is saved, DOOR does not pass, since no source says what is in GEARBOX."""
    acme.given(site_certificate=[site("acme")])
    if trigger:  # The rows that an import by 0.2.0 leaves.
        line = ["DOOR", "GEARBOX", "acme", 1]
        rows = {"part": [["DOOR"], ["GEARBOX"]], "raw": [["GEARBOX"]], "bom": [line], "imported": [[*line, "DOOR"]]}
        acme.nodes.write("acme", add=rows)
    else:
        need(imports(acme, product("DOOR", part("GEARBOX", "acme"), empty="GEARBOX")), "an import was refused")
    revision = product("DOOR", part("GEARBOX", "acme"))
    if not imports(acme, revision):
        files = acme.files({"door.json": json.dumps(revision)})
        need(trigger and acme.command("import", "--force", *files), "an import was refused")
    return not acme.passes("DOOR")


main(case)
