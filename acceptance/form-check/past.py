"""What a member's writes have taken out of its bills, and which of its lots were there to see it."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

Facts = Mapping[str, frozenset[tuple[Any, ...]]]


def key(text: str) -> str:
    return text.strip().upper()


@dataclass(frozen=True)
class Change:
    lost: frozenset[tuple[str, str, str]]
    own: frozenset[tuple[str, str, str]]
    """Those of the lost lines whose parts the member itself answered for."""
    known: frozenset[str]
    """Those of their parts that were raw, or had a bill."""
    touched: frozenset[str]
    """The assemblies that held any of the lines, at any depth."""


@dataclass(frozen=True)
class Past:
    changes: tuple[Change, ...] = ()
    born: Mapping[tuple[str, str], int] = field(default_factory=dict)
    """For each lot, how many changes came before it."""

    def after(self, old: Facts, new: Facts, others: set[str]) -> "Past":
        """`others` are the other members."""

        def lots(facts: Facts) -> set[tuple[str, str]]:
            inputs = facts.get("lot_input", frozenset())
            own = {(row[0], key(row[1])) for row in inputs | facts.get("shipment", frozenset())}
            return own | {(row[2], key(row[4])) for row in inputs if row[3] not in others and row[4] != "*"}

        def lines(facts: Facts) -> set[tuple[str, str, str]]:
            return {(row[0], row[1], row[2]) for row in facts.get("bom", ())}

        if not lots(new):
            return Past()
        born = {**self.born, **dict.fromkeys(lots(new) - lots(old), len(self.changes))}
        lost = frozenset(lines(old) - lines(new))
        if not lost:
            return Past(self.changes, born)
        own = frozenset(line for line in lost if line[2] not in others)
        accounted = {row[0] for table in ("raw", "bom") for row in old.get(table, ())}
        uses = {line for line in lines(old) if line[2] not in others}.union(*(each.own for each in self.changes))
        touched = {line[0] for line in lost}
        while more := {line[0] for line in uses if line[1] in touched} - touched:
            touched |= more
        known = frozenset({line[1] for line in own} & accounted)
        return Past((*self.changes, Change(lost, own, known, frozenset(touched))), born)
