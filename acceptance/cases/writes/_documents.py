"""CycloneDX documents with nested components."""

import json
from typing import Any

from _writes import Member

Json = dict[str, Any]


def part(name: str, maker: str | None, *inside: Json) -> Json:
    supplier = {} if maker is None else {"supplier": {"name": maker}}
    return {"type": "device", "bom-ref": name, "name": name, "components": list(inside), **supplier}


def product(name: str, *parts: Json, empty: str | None = None) -> Json:
    return {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": part(name, None)},
        "components": list(parts),
        "compositions": [{"aggregate": "complete", "assemblies": [empty]}] if empty else [],
    }


def imports(member: Member, *documents: Json) -> bool:
    texts = {f"{number}.json": json.dumps(each) for number, each in enumerate(documents)}
    return member.command("import", *member.files(texts))
