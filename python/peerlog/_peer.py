from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack
from datetime import date
from typing import Any, Self, TypedDict, Unpack
from urllib.parse import urlencode

from ._answer import Answer, IncompleteError, read_answer
from ._copies import Copies
from ._errors import PeerlogError, located
from ._upload import Data, File, LoadReport, open_parts, read_report
from ._values import Json, Value, plain_text


class AskOptions(TypedDict, total=False):
    deadline: float
    today: date | str
    as_of: Mapping[str, int]
    epochs: Mapping[str, str]
    admitted: int | None
    fresh: bool
    allow_incomplete: bool


class LoadOptions(TypedDict, total=False):
    mapping: File
    tables: Iterable[File]
    dry_run: bool
    allow_removals: bool
    allow_withdrawals: bool
    force: bool
    skip_checks: Iterable[str]
    timeout: float


class Peer:
    """One member's peer, from `connect`. Several threads may use it at once."""

    def __init__(self, copies: Copies) -> None:
        self.name = copies.peer
        self._copies = copies

    def query(self, text: str, parameters: Mapping[str, Value] | None = None, **options: Unpack[AskOptions]) -> Answer:
        """Asks a query, in which `$name` is a parameter's value. An incomplete answer raises, unless it is allowed."""
        return self._ask({"query": text, "parameters": parameters or {}}, **options)

    def form(self, name: str, parameters: Mapping[str, Value] | None = None, **options: Unpack[AskOptions]) -> Answer:
        """Asks one of the node's `forms`."""
        return self._ask({"form": name, "parameters": parameters or {}}, **options)

    def audit(self, part: str, **options: Unpack[AskOptions]) -> Answer:
        """One row for the product, and one for each part in it at any depth."""
        return self.form("upstream", {"part": part}, **options)

    def portfolio(self, **options: Unpack[AskOptions]) -> Answer:
        """One row for each finding in any product, accepted or not."""
        return self.form("portfolio", **options)

    def products(self, **options: Unpack[AskOptions]) -> Answer:
        """One row for each product, with its own result. A silent member holds up only those that need it."""
        return self.form("products", **options)

    def recalls(self, part: str | None = None, lot: str | None = None, **options: Unpack[AskOptions]) -> Answer:
        """One row for each lot, customer and finding: in all that was shipped or made, or in one lot of a part."""
        given = {name: value for name, value in (("part", part), ("lot", lot)) if value is not None}
        return self.form("recalls", given, **options)

    def screen(self, topic: str, part: str | None = None, **options: Unpack[AskOptions]) -> Answer:
        """One row for each part that is restricted, undeclared or unknown. Look through the answer's `values` too."""
        return self.form("screen", {"topic": topic} | ({} if part is None else {"part": part}), **options)

    def forms(self) -> dict[str, list[str]]:
        """The parameters of each form, by its name."""
        return {
            form["name"]: [each["name"] for each in form["parameters"]] for form in self._copies.read("/forms")["forms"]
        }

    def sync(self, data: Data, **options: Unpack[LoadOptions]) -> LoadReport:
        """Makes relations equal to CSV files, or to DataFrames by relation. It is one version, or changes nothing."""
        return self._upload("sync", data, **options)

    def load(self, data: Data, **options: Unpack[LoadOptions]) -> LoadReport:
        """As `sync`, but it only adds."""
        return self._upload("load", data, **options)

    def close(self) -> None:
        self._copies.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _ask(
        self,
        question: dict[str, Any],
        *,
        deadline: float = 30,
        today: date | str | None = None,
        as_of: Mapping[str, int] | None = None,
        epochs: Mapping[str, str] | None = None,
        admitted: int | None = None,
        fresh: bool = False,
        allow_incomplete: bool = False,
    ) -> Answer:
        question |= {"as_of": as_of or {}}
        if epochs:
            question["epochs"] = epochs
        if admitted is not None:
            question["admitted"] = admitted
        if fresh:
            question["fresh"] = Json("true")
        if today is not None:
            question["today"] = plain_text(today)
        answer = read_answer(self._copies.ask(question, deadline))
        if not answer.complete and not allow_incomplete:
            raise IncompleteError(answer)
        return answer

    def _upload(
        self,
        mode: str,
        data: Data,
        *,
        mapping: File | None = None,
        tables: Iterable[File] = (),
        dry_run: bool = False,
        allow_removals: bool = False,
        allow_withdrawals: bool = False,
        force: bool = False,
        skip_checks: Iterable[str] = (),
        timeout: float = 3600,
    ) -> LoadReport:
        flags = {
            "dry_run": dry_run,
            "allow_removals": allow_removals,
            "allow_withdrawals": allow_withdrawals,
            "force": force,
        }
        address = {"mode": mode} | {flag: "true" for flag, is_set in flags.items() if is_set}
        if skipped := skip_checks if isinstance(skip_checks, str) else ",".join(skip_checks):
            address["skip_check"] = skipped
        with ExitStack() as cleanup:
            parts = open_parts("file", data, cleanup, "frame")
            if not parts:
                raise ValueError(f"there is no file or DataFrame to {mode}")
            parts += open_parts("map", mapping or [], cleanup) + open_parts("table", tables, cleanup)
            reply = self._copies.write(f"/files?{urlencode(address, safe=',')}", timeout, files=parts)
        warnings = self._ask_makers(reply.get("maker_queries", []), reply.get("more_bought_parts", False))
        return read_report(reply, warnings)

    def _ask_makers(self, queries: list[str], has_more_parts: bool) -> Iterator[str]:
        """Warns of bought parts that their makers do not list. Only a dry run comes with such queries."""
        if has_more_parts:
            yield "there are too many bought parts to ask their makers about all; use peerlog sync --dry-run"
        try:
            for query in queries:
                answer = self.query(query, allow_incomplete=True)
                for source, line, message in answer.rows:
                    yield located({"source": source, "line": line, "message": message})
                for each in answer.missing:
                    yield f"{each.peer} could not be asked about its parts: {each.reason}"
        except PeerlogError as problem:
            yield f"the makers could not be asked about their parts: {problem}"
