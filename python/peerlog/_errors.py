from typing import Any


class PeerlogError(Exception):
    """Any failure to get an answer, or to save facts."""


class RefusedError(PeerlogError):
    """The node said no, and changed nothing. `code` is the API's, and `details` is its whole error."""

    def __init__(self, status: int, details: dict[str, Any]) -> None:
        super().__init__(status, details)
        self.status = status
        self.details = details
        self.code: str = details.get("code", "")

    def __str__(self) -> str:
        problems = [self.details, *self.details.get("problems", [])]
        lines = list(dict.fromkeys(map(located, problems)))
        match self.details.get("needs", "").split("="):
            case ["allow_removals"]:
                lines.append("If the data is whole, give allow_removals=True.")
            case ["allow_withdrawals"]:
                lines.append("If you mean to withdraw that, give allow_withdrawals=True.")
            case ["force"]:
                lines.append("To remove what imported documents gave, give force=True.")
            case ["skip_check", names]:
                lines.append(f"To save these rows as they are, give skip_checks={names.split(',')}.")
        return "\n".join(lines)


class BusyError(RefusedError):
    """The consortium stayed busy for longer than the caller would wait."""


class UnavailableError(PeerlogError):
    """No copy gave an answer. A load may or may not have been saved, and is safe to repeat."""


def located(note: dict[str, Any]) -> str:
    place = [note.get("source"), *(f"{key} {note[key]}" for key in ("line", "column") if note.get(key))]
    return ": ".join(filter(None, [", ".join(filter(None, place)), note["message"]]))
