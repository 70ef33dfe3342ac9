"""DOOR has a PIN with a blank supplier, and WING's document calls a PIN empty. Control: it does not."""

import json

from _week import Week, main, site


def document(product: str, pin: dict[str, object], **more: object) -> str:
    pins = [{"name": "PIN", "bom-ref": "pin", **pin}]
    metadata = {"component": {"name": product}}
    return json.dumps(
        {"bomFormat": "CycloneDX", "specVersion": "1.6", "metadata": metadata, "components": pins, **more}
    )


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    w.sync("acme", site_certificate=[site("acme")])
    w.run("acme", "import", w.file("door.json", document("DOOR", {"supplier": {"name": ""}})), must=True)
    empty = [{"aggregate": "complete", "assemblies": ["pin"]}] if trigger else []
    wing = w.file("wing.json", document("WING", {}, compositions=empty))
    w.run("acme", "import", "--force", wing)
    return w.audit("DOOR") == 6


main(case)
