"""Reads the head of each file in journal/bugs, which is the only record of a bug's status, promises and tests."""

import re
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDER = ROOT / "journal/bugs"

# The kinds of open bug, worst first, with their headings in docs/known-issues.md.
KINDS = {
    "loss": "Lost writes",
    "false-pass": "Audits that look clean and are not",
    "answer": "Other wrong answers",
    "security": "Secrets and rights",
    "crash": "Crashes and hangs",
    "operations": "Needless failures, and operations",
    "overload": "Overload and deadlines",
    "tests": "Gaps in the tests",
}


@dataclass(frozen=True)
class Bug:
    number: int
    path: Path
    is_open: bool
    promises: list[str]
    tests: list[str]  # JUnit classes, cases such as "engine/name.py", and scenarios such as "promise-check/move".
    kind: str  # This field and the next two are needed only while the bug is open.
    symptom: str
    workaround: str


def read_bug(path: Path) -> Bug:
    head = path.read_text(encoding="utf-8").split("\n## ")[0]
    fields: dict[str, str] = dict(re.findall(r"(?m)^- (\w+): (.+)$", head))
    is_open = fields.get("Status") == "open"
    required = ["Status", "Promises", "Tests"] + (["Kind", "Symptom"] if is_open else [])
    name = path.relative_to(ROOT)
    if missing := [field for field in required if field not in fields]:
        raise SystemExit(f'{name}: add a line "- {missing[0]}: ..." under its title; see acceptance/cases/README.md')
    if fields["Status"] not in ("open", "mended"):
        raise SystemExit(f"{name}: its Status must be open or mended")
    if is_open and fields["Kind"] not in KINDS:
        raise SystemExit(f"{name}: its Kind must be one of {', '.join(KINDS)}")
    return Bug(
        number=int(path.name[1:].split("-")[0]),
        path=path,
        is_open=is_open,
        promises=fields["Promises"].replace(",", " ").split(),
        tests=[] if fields["Tests"] == "none" else fields["Tests"].replace(",", " ").split(),
        kind=fields.get("Kind", ""),
        symptom=fields.get("Symptom", ""),
        workaround=fields.get("Workaround", ""),
    )


def read_bugs() -> list[Bug]:
    return sorted(map(read_bug, FOLDER.glob("B*-*.md")), key=lambda bug: bug.number)
