"""What the questions of `big-walks` must give. It follows docs/standard-rules.md, and evaluates no Datalog."""

import datetime
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from fractions import Fraction
from functools import cache
from typing import Any, NamedTuple

from big_graph import ALWAYS, CERTIFIERS, Part
from catalogue import day, is_number
from world import TODAY

Row = tuple[Any, ...]
Rows = frozenset[Row]
Record = dict[str, Any]  # a form's row, by column
Fault = tuple[str, str]  # a promise, and how it was broken

NOTHING: Rows = frozenset()
AEROSPACE = frozenset({"AS9100", "EN 9100", "JIS Q 9100"})
TURNING_DAYS = (1, 11, 12)  # from today: the only days of the coming year on which a paper starts or stops holding


class Papers(NamedTuple):
    """All that a part's status rests on."""

    is_listed: bool
    non_member: str | None
    accepted: frozenset[str]
    own: Rows
    site: Rows
    revocations: Rows
    concessions: Rows
    approvals: Rows


@cache
def judged_by_maker(papers: Papers, today: str) -> tuple[str, Rows]:
    """A part's status, and its certificates as (standard, first day, last day)."""

    def revoked(standard: str, since: str) -> str:
        alike = AEROSPACE if standard in AEROSPACE else {standard}
        return min((on for name, on in papers.revocations if name in alike and on >= since), default="9999-12-31")

    def revoked_at_all(since: str) -> str:
        return min((on for _, on in papers.revocations if on >= since), default="9999-12-31")

    def eve(date: str) -> str:
        return str(datetime.date.fromisoformat(date) - datetime.timedelta(1))

    covers = [(name, first, last, revoked(name, first)) for name, last, first in papers.own]
    if papers.is_listed and not papers.non_member:
        covers += [(name, first, last, revoked_at_all(ALWAYS)) for name, _, _, first, last in papers.site]
    covers += [("AS9100", ALWAYS, last, "9999-12-31") for (last,) in papers.approvals]
    shown = {(name, first, min(last, eve(ended))) for name, first, last, ended in covers if ended > first}
    shown |= {("AS9100", ALWAYS, last) for (last,) in papers.concessions if last >= today}
    counted = [cover[1:] for cover in covers if cover[0] in papers.accepted]
    # A later certificate of the part itself lifts a revocation, even if it has run out since.
    renewed = max((first for name, _, first in papers.own if name in papers.accepted and first <= today), default="")
    if papers.non_member:
        status = f"bought from non-member {papers.non_member}"
    elif papers.is_listed and any(name in papers.accepted and first <= today <= last for name, first, last in shown):
        status = "certified"
    elif (day := revoked_at_all(renewed)) <= today:
        status = f"revoked on {day}"
    elif not papers.is_listed:
        status = "not listed by its maker"
    elif days := [first for first, _, _ in counted if first > today]:
        status = f"not valid before {min(days)}"
    elif counted:
        status = f"expired on {max(last for _, last, _ in counted if last < today)}"
    else:
        status = f"standard not accepted: {min(covers)[0]}" if covers else "no certificate"
    return status, frozenset(shown)


class State:
    """One member at one version: for each relation, the rest of its rows by their first column."""

    def __init__(self, peer: str, relations: Mapping[str, dict[str, Rows]] | None = None) -> None:
        self.peer, self.relations = peer, defaultdict(dict, relations or {})
        self.practices = self.relations["practice"].keys()
        self.certifier = next((name for name in CERTIFIERS if name in self.practices), None)
        self.accepted = AEROSPACE.union(self.relations["standard"])

    def after(self, peer: str, write: Mapping[str, Mapping[str, list[list[Any]]]]) -> "State":
        changed = {name: dict(self.relations[name]) for name in {*write["remove"], *write["add"]}}
        for name, rows in write["remove"].items():
            for key, *rest in rows:
                if left := changed[name].pop(key) - {tuple(rest)}:
                    changed[name][key] = left
        for name, rows in write["add"].items():
            for key, *rest in rows:
                changed[name][key] = changed[name].get(key, NOTHING) | {tuple(rest)}
        return State(peer, self.relations | changed)

    def rows(self, relation: str, key: str) -> Rows:
        return self.relations[relation].get(key, NOTHING)

    def lines(self, assembly: str) -> set[Row]:
        """As (part, maker, quantity)."""
        bill, outside = self.rows("bom", assembly), self.relations["outside"]
        lines = {(part, self.peer if maker in outside else maker, quantity) for part, maker, quantity in bill}
        if "substitutes" in self.practices:
            lines |= {(*other, quantity) for part, _, quantity in bill for other in self.rows("substitute", part)}
        if "routing" in self.practices:
            lines |= {(part, self.peer, 1) for (part,) in self.rows("routing", assembly)}
        if "successors" in self.practices:
            for part, maker, quantity in bill:
                later = closure(self.rows("superseded", part), lambda new: self.rows("superseded", *new))
                lines |= {(new, maker, quantity) for (new,) in later}
        return lines

    def papers(self, part: str, certifier: "State | None") -> Papers:
        non_members = sorted(self.relations["outside"]) if part.startswith("X-") else None
        return Papers(
            part in self.relations["part"],
            non_members[int(part[2:]) % 2] if non_members else None,  # as big_graph numbers them
            self.accepted,
            self.rows("certificate", part),
            self.rows("site_certificate", self.peer),
            self.rows("revoked", part),
            self.rows("concession", part) if "concessions" in self.practices else NOTHING,
            certifier.rows("approval", part) if certifier else NOTHING,
        )


def closure(start: Iterable[Any], step: Callable[[Any], Iterable[Any]]) -> set[Any]:
    found = set(start)
    todo = list(found)
    while todo:
        for item in step(todo.pop()):
            if item not in found:
                found.add(item)
                todo.append(item)
    return found


class Walk:
    """All that lies below some parts. A peer may have several states; with one each, every result is exact."""

    def __init__(self, origin: str, roots: Iterable[str], states: Mapping[str, list[State]]) -> None:
        self.origin, self.states = origin, states
        self.roots = {(root, origin) for root in roots}
        self.users: dict[Part, list[Part]] = defaultdict(list)
        self.inputs: dict[Part, set[Part]] = {}
        self.parts = closure(self.roots, self.expand)
        self.sources = set(self.users)

    def expand(self, part: Part) -> set[Part]:
        self.inputs[part] = {line[:2] for state in self.states[part[1]] for line in state.lines(part[0])}
        for source in self.inputs[part]:
            self.users[source].append(part)
        return self.inputs[part]

    def above(self, parts: Iterable[Part]) -> set[Part]:
        return closure(parts, lambda part: self.users.get(part, ()))

    def opinions(self, part: Part, today: str = TODAY) -> list[tuple[str, Rows]]:
        return [
            judged_by_maker(state.papers(part[0], certifier), today)
            for state in self.states[part[1]]
            for certifier in (self.states[state.certifier] if state.certifier else [None])
        ]

    def is_raw(self, part: Part) -> bool:
        return any(part[0] in state.relations["raw"] for state in self.states[part[1]])

    def is_revoked(self, part: Part, today: str) -> bool:
        """Whether it has a revocation that no later certificate has lifted."""
        return any(
            on <= today and not any(name in papers.accepted and on < first <= today for name, _, first in papers.own)
            for papers in (state.papers(part[0], None) for state in self.states[part[1]])
            for _, on in papers.revocations
        )

    def grounded(self) -> set[Part]:
        return self.above(part for part in self.parts if not self.inputs[part] or self.is_raw(part))

    def holding(self, part: Part, today: str = TODAY) -> set[Row]:
        """The (standard, last day) of each certificate on which the origin may pass the part."""
        return {
            (name, last)
            for status, shown in self.opinions(part, today)
            for name, first, last in shown
            for origin in self.states[self.origin]
            if status == "certified" and first <= today <= last and name in origin.accepted
        }

    def results(self, today: str = TODAY) -> dict[Part, str]:
        grounded, waivers = self.grounded() | self.roots, self.states[self.origin][0].relations["waiver"]
        waived = {(part, maker) for part, rows in waivers.items() for maker, _, _, last in rows if last >= today}
        passing = {p for p in grounded if (self.inputs[p] or self.is_raw(p)) and self.holding(p, today)}
        # These waivers list no reasons, so they accept neither unknown contents nor a revocation.
        known = {p for p in waived & grounded & self.parts if self.inputs[p] or self.is_raw(p) or p[0].startswith("X-")}
        waived = {p for p in known if not self.is_revoked(p, today)}
        return {p: "pass" if p in passing else "accepted" if p in waived else "finding" for p in self.parts}

    def rows(self, kind: str) -> set[Row]:
        """Of a query that is no form."""
        if kind in ("sources", "closure"):
            return self.sources
        judged = ((part, *opinion) for part in self.sources for opinion in self.opinions(part))
        if kind == "certificates":
            return {(*part, *certificate) for part, _, shown in judged for certificate in shown}
        if kind in ("uncertified", "count"):
            return {part for part, status, _ in judged if status != "certified"}
        return {(*part, status) for part, status, _ in judged}


def roots(spec: Mapping[str, Any], states: list[State]) -> set[str]:
    if spec["kind"] not in ("portfolio", "where-used"):
        return {spec["part"]}
    found: set[str] = set()
    for relations in (state.relations for state in states):
        found |= relations["product"].keys()
        if spec["kind"] == "where-used":
            found |= relations["bom"].keys() | (relations["part"].keys() - relations["raw"].keys())
    return found


def differences(promise: str, found: Iterable[Any], expected: Iterable[Any]) -> Iterator[Fault]:
    found, expected = set(found), set(expected)
    if found != expected:
        extra, lacking = sorted(found - expected, key=repr), sorted(expected - found, key=repr)
        yield promise, f"of {len(expected)}, it lacks {len(lacking)}: {lacking[:3]}, and adds {len(extra)}: {extra[:3]}"


def key(record: Record) -> Part:
    return record.get("Part") or record["Assembly"], record["Maker"]


def false_passes(walk: Walk, records: list[Record]) -> Iterator[Fault]:
    grounded = walk.grounded() | walk.roots
    for record in records:
        if record["Result"] == "pass" and (part := key(record)) in walk.parts:
            basis = " and ".join(["bill"] * bool(walk.inputs[part]) + ["raw"] * walk.is_raw(part))
            is_shown = record["Status"] == "certified" and (record["Standard"], record["Expires"]) in walk.holding(part)
            if not (is_shown and part in grounded and record["Basis"] and record["Basis"] in basis):
                yield "P72 evidence", f"{record}, but it has {walk.opinions(part)} and the basis {basis!r}"


def false_reasons(walk: Walk, records: list[Record]) -> Iterator[Fault]:
    for record in records:
        if record["Result"] != "pass" and (part := key(record)) in walk.parts:
            ((status, _),) = walk.opinions(part)
            if status != "certified":
                reasons: tuple[str, ...] = (status,)
            elif not walk.holding(part):
                reasons = (f"standard not accepted by {walk.origin}", "not valid ")
            else:
                reasons = ("its bill leads only round a loop",) if walk.inputs[part] else ("no bill of materials",)
            if not record["Status"].startswith(reasons):
                yield "P72 reason", f"{record}, and not {reasons}"


# One function for each form. Each yields what is wrong with a complete answer.


def upstream(spec: Mapping[str, Any], walk: Walk, records: list[Record]) -> Iterator[Fault]:
    yield from differences("P71 rows", ((key(each), each["Result"]) for each in records), walk.results().items())
    yield from false_passes(walk, records)
    yield from false_reasons(walk, records)


def expiring(spec: Mapping[str, Any], walk: Walk, records: list[Record]) -> Iterator[Fault]:
    now, *later = (walk.results(day(days)) for days in (0, *TURNING_DAYS) if days <= spec["days"])
    lapsing = {part for results in (now, *later) for part, result in results.items() if result == "finding"}
    # The documents leave open whether a part is listed if a waiver covers it for the whole period.
    waived = {part for results in (now, *later) for part, result in results.items() if result == "accepted"} - lapsing
    found = ((key(each), each["Result"]) for each in records if key(each) not in waived)
    yield from differences("P74 expiring", found, ((part, now[part]) for part in lapsing))
    yield from false_reasons(walk, records)


def portfolio(spec: Mapping[str, Any], walk: Walk, records: list[Record]) -> Iterator[Fault]:
    inside = {root[0]: closure([root], walk.inputs.__getitem__) for root in sorted(walk.roots)}
    expected = []
    for part, result in walk.results().items():
        if result != "pass":
            products = [product for product, parts in inside.items() if part in parts]
            expected.append((part, result, len(products), *products))
    found = ((key(each), each["Result"], each["Affected"], *sorted(each["Products"].split(", "))) for each in records)
    yield from differences("P106 rows", found, expected)
    yield from false_reasons(walk, records)


def where_used(spec: Mapping[str, Any], walk: Walk, records: list[Record]) -> Iterator[Fault]:
    sought, grounded = (spec["sought"], spec["maker"]), walk.grounded()

    def is_unknown(part: Part) -> bool:
        if walk.inputs[part]:
            return part not in grounded
        return not part[0].startswith("X-") and (not walk.is_raw(part) or part[0] == sought[0])

    sure = walk.above([sought]) & walk.roots - {sought}
    unsure = walk.above(filter(is_unknown, walk.parts - {sought})) & walk.roots - sure - {sought}
    expected = [(part, "contains the part") for part in sure] + [(part, "may contain the part") for part in unsure]
    found = ((key(each), each["Status"].partition(",")[0]) for each in records[1:])
    yield from differences("P74 where_used", found, expected)
    if not records or key(records[0]) != sought or any(each["Result"] != "finding" for each in records):
        yield "P74 pass", "the first row is not the part, or a row is no finding"


def quantities(spec: Mapping[str, Any], walk: Walk, records: list[Record]) -> Iterator[Fault]:
    uses = defaultdict(list)
    for assembly in walk.parts:
        for part, maker, quantity in walk.states[assembly[1]][0].lines(assembly[0]):
            uses[part, maker].append((assembly, Fraction(quantity)))

    @cache
    def total(part: Part) -> Fraction:
        return sum((total(assembly) * quantity for assembly, quantity in uses[part]), Fraction(part in walk.roots))

    found = {key(each): is_number(each["Quantity"]) and Fraction(each["Quantity"]) for each in records}
    expected = {part: total(part) for part in walk.sources | (walk.roots & found.keys())}
    yield from differences("P75 wrong_total", found.items(), expected.items())


FORMS = {
    "upstream": upstream,
    "expiring": expiring,
    "portfolio": portfolio,
    "where-used": where_used,
    "quantities": quantities,
}


def incomplete_form(spec: Mapping[str, Any], walk: Walk, records: list[Record]) -> Iterator[Fault]:
    """Any part may be a finding for want of evidence, but nothing else may be untrue."""
    kind, sought = spec["kind"], (spec.get("sought", ""), spec.get("maker", ""))
    if strangers := set(map(key, records)) - walk.parts - {sought}:
        yield "P72 false_row", f"{sorted(strangers)[:3]} are not reached"
    if kind == "upstream":
        yield from false_passes(walk, records)
    if kind == "quantities" and any(is_number(each["Quantity"]) for each in records):
        yield "P75 incomplete_total", "an answer that is not complete has totals"
    if kind == "where-used":
        if false := {key(each) for each in records if each["Status"] == "contains the part"} - walk.above([sought]):
            yield "P74 false_row", f"{sorted(false)[:3]} do not contain the part"
