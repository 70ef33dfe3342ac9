from dataclasses import dataclass, field
from datetime import date, datetime
from typing import TYPE_CHECKING, Any, NamedTuple

from ._errors import PeerlogError
from ._values import Value, decode

if TYPE_CHECKING:
    import pandas


class Missing(NamedTuple):
    """A peer that was called and could not answer."""

    peer: str
    reason: str
    detail: str


@dataclass(frozen=True)
class Answer:
    """Rows and their verdict. To get it again, give `versions` as `as_of`, with `epochs`, `admitted` and `today`."""

    columns: list[str]
    rows: list[tuple[Value, ...]] = field(repr=False)
    complete: bool
    missing: list[Missing]
    findings: int | None  # None unless a form has judged the rows.
    today: date
    versions: dict[str, int] = field(repr=False)
    stats: dict[str, int] = field(repr=False)
    expiring: int = field(default=0, repr=False)  # In a form that looks ahead: good today, but not for all its days.
    written_at: dict[str, datetime] = field(default_factory=dict, repr=False)  # In a form: each member's last write.
    epochs: dict[str, str] = field(default_factory=dict, repr=False)  # They tell apart two states with one version.
    values: dict[str, int] = field(default_factory=dict)  # In a screen: by declared value, how many parts have it.
    admitted: int | None = field(default=None, repr=False)  # In a form: names the members among which it was judged.

    @property
    def passed(self) -> bool:
        """Whether this is a complete audit with no findings, now or within the days that it looks ahead."""
        return self.complete and self.findings == 0 and self.expiring == 0

    def __bool__(self) -> bool:
        raise TypeError("an answer is neither true nor false; test its `passed` or its `rows`")

    def to_pandas(self) -> "pandas.DataFrame":
        """Dates become `datetime64`, and decimals stay exact. In an audit, a blank date or number is missing."""
        from ._frames import to_frame

        return to_frame(self.columns, self.rows, is_audit=self.findings is not None)


class IncompleteError(PeerlogError):
    """Rows may be missing. `answer` has those that were found."""

    def __init__(self, answer: Answer) -> None:
        super().__init__(answer)
        self.answer = answer

    def __str__(self) -> str:
        causes = (f"{peer}: {reason} ({detail})" for peer, reason, detail in self.answer.missing[:10])
        return "the answer is incomplete. " + "; ".join(causes)


def read_answer(document: dict[str, Any]) -> Answer:
    # A node of 0.2.0 does not count what expires. Each of its rows that looks ahead is a finding, or expires.
    looks_ahead = "findings" in document and "DaysLeft" in document["columns"]
    return Answer(
        columns=document["columns"],
        rows=[tuple(map(decode, row)) for row in document["rows"]],
        complete=document["status"] == "complete",
        missing=[Missing(each["peer"], each["reason"], each["detail"]) for each in document["missing"]],
        findings=document.get("findings"),
        today=date.fromisoformat(document["today"]),
        versions=document["versions"],
        admitted=document.get("admitted"),
        epochs=document.get("epochs", {}),
        values=document.get("values", {}),
        stats=document["stats"],
        expiring=document.get("expiring", len(document["rows"]) - document["findings"] if looks_ahead else 0),
        written_at={peer: datetime.fromisoformat(time) for peer, time in document.get("written_at", {}).items()},
    )
