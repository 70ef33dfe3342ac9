"""Records that are made by hand, as docs/records.md describes them. Values are texts and whole numbers."""

import hashlib
from datetime import UTC, datetime


def line(*values, start=""):
    return (
        start + "".join(f"t{len(v.encode())}:{v}" if isinstance(v, str) else f"i{v};" for v in values) + "\n"
    ).encode()


def pairs(named):
    return [each for pair in sorted(named.items()) for each in pair]


def record_of(peer, columns, rows, versions, query="", form=None, parameters=None):
    """A complete, unsigned record, and the hash that a signature would cover."""
    now = datetime.now(UTC)
    record = {
        "format": "peerlog-audit-record/2",
        "peer": peer,
        "query": query,
        "asked_at": now.strftime("%Y-%m-%dT%H:%M:%SZ"),
        "status": "complete",
    } | ({"form": form} if form else {})
    head = (
        line(*record.values())
        + line(*pairs(parameters or {}), start=f"d{now.date()};")
        + line()
        + line(*pairs(versions))
        + line(*columns)
    )
    digest = hashlib.sha256(head + b"".join(sorted(line(*row) for row in rows)))
    content = hashlib.sha256(head + line() + b"".join(sorted(hashlib.sha256(line(*row)).digest() for row in rows)))
    record |= {
        "today": str(now.date()),
        "parameters": parameters or {},
        "missing": [],
        "versions": versions,
        "columns": columns,
        "rows": rows,
        "digest": "sha256:" + digest.hexdigest(),
    }
    return record, "sha256:" + content.hexdigest()
