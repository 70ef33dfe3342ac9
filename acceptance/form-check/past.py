"""What a member's writes have taken out of its bills, and which of its lots were there to see it."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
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
    """The assemblies that held any of the lines, at any depth, and the parts in `bought`."""
    bought: frozenset[tuple[str, str]]
    """The parts that it had only bought, each with the member whose line left, or whose part it now makes."""
    offered: frozenset[str]
    """Those that it offered until it came to make them."""
    day: str


@dataclass(frozen=True)
class Past:
    changes: tuple[Change, ...] = ()
    born: Mapping[tuple[str, str], int] = field(default_factory=dict)
    """For each lot that came after a change, how many changes came before it."""

    def after(self, old: Facts, new: Facts, name: str, others: set[str], has_kits: bool) -> "Past":
        """`others` are the other members."""

        def lines(facts: Facts, table: str) -> set[tuple[str, str, str]]:
            return {(row[0], row[1], row[2]) for row in facts.get(table, ())} if table == "bom" or has_kits else set()

        def made_in(bom: set[tuple[str, str, str]]) -> set[str]:
            return {line[0] for line in bom} | {line[1] for line in bom if line[2] == name}

        if not any(new.get(table) for table in ("bom", "part", "raw", "lot_input", "shipment")):
            return Past()
        born = {**self.born, **self.ages(old, new, others)}
        bom, kits = lines(old, "bom"), lines(old, "kit")
        lost = frozenset((bom | (kits - lines(new, "kit"))) - lines(new, "bom"))
        now_made = made_in(lines(new, "bom"))
        sold = {row[0] for table in ("product", "shipment") for row in old.get(table, ())}
        from_outside = {line[1] for line in bom if line[2] not in others}
        from_outside |= {row[2] for row in old.get("lot_input", ()) if row[3] not in others and row[3] != name}
        sold |= {row[0] for row in old.get("raw", ())} - from_outside
        sold &= now_made - made_in(bom)
        resold = {(line[1], line[2]) for line in bom if line[1] in sold and line[2] in others}
        if not lost and not resold:
            return Past(self.changes, born)
        own = frozenset(line for line in lost if line[2] not in others)
        accounted = {row[0] for table in ("raw", "bom") for row in old.get(table, ())}
        uses = {line for line in bom | kits if line[2] not in others}.union(*(each.own for each in self.changes))
        touched = {line[0] for line in lost}
        while more := {line[0] for line in uses if line[1] in touched} - touched:
            touched |= more
        known = frozenset({line[1] for line in own} & accounted)
        made = made_in(bom)
        bought = frozenset((line[1], line[2]) for line in (lost & bom) - own if line[1] not in made) | resold
        offered = frozenset(part for part, _ in resold)
        touched |= {part for part, _ in bought}
        today = datetime.now(UTC).date().isoformat()
        return Past((*self.changes, Change(lost, own, known, frozenset(touched), bought, offered, today)), born)

    def ages(self, old: Facts, new: Facts, others: set[str]) -> dict[tuple[str, str], int]:
        """A lot is no later than its first row, than the day of a shipment, or than a lot that it went into."""
        now = len(self.changes)

        def links(rows: frozenset[tuple[Any, ...]]) -> set[tuple[tuple[str, str], tuple[str, str]]]:
            return {((row[0], key(row[1])), (row[2], key(row[4]))) for row in rows if row[3] not in others}

        def lots(facts: Facts) -> set[tuple[str, str]]:
            inputs = facts.get("lot_input", frozenset())
            found = {(row[0], key(row[1])) for row in inputs | facts.get("shipment", frozenset())}
            found |= {inner for _, inner in links(inputs)}
            return {lot for lot in found if now and lot[1] != "*"}

        stored = {lot: self.born.get(lot, 0) for lot in lots(old)}
        ages = dict.fromkeys(lots(new), now) | stored
        for part, lot, _, day in new.get("shipment", frozenset()) - old.get("shipment", frozenset()):
            if (shipped := (part, key(lot))) in ages:
                ages[shipped] = min([ages[shipped], *(at for at in range(now) if self.changes[at].day >= day)])
        inputs = old.get("lot_input", frozenset())
        earlier, added = links(inputs), links(new.get("lot_input", frozenset()) - inputs)
        while falling := [
            (outer, inner)
            for outer, inner in earlier | added
            if outer in ages and inner in ages and ages[outer] < ages[inner]
            if (outer, inner) in added or ages[outer] < stored[outer]
        ]:
            for outer, inner in falling:
                ages[inner] = min(ages[inner], ages[outer])
        return {lot: age for lot, age in ages.items() if age != stored.get(lot)}
