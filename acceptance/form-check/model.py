"""What the forms must answer, worked out from every member's facts in one place. It was written from the interface, and shares nothing with the server."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cache
from typing import Any, NamedTuple, TypeVar

from past import Past, key

T = TypeVar("T")
Row = tuple[Any, ...]
Part = tuple[str, str]
"""A part's number, and the member that answers for it."""

CERTIFIER = "certifier"
AS9100 = frozenset({"AS9100", "EN 9100", "JIS Q 9100"})


@dataclass(frozen=True)
class Member:
    """One version of one peer. `habits` names what its rules add to the standard ones."""

    facts: Mapping[str, frozenset[Row]] = field(default_factory=dict)
    habits: frozenset[str] = frozenset()
    past: Past = field(default_factory=Past, compare=False)


class Lot(NamedTuple):
    part: str
    maker: str
    """As the buyer's bill names it."""
    holder: str
    """The member that has its bill: the maker, or a non-member's buyer."""
    lot: str
    buyer: str
    has_left: bool = False
    """Whether it is there by a line that has left the buyer's bills."""


def closure(starts: Iterable[T], children: Callable[[T], Iterable[T]]) -> set[T]:
    seen = set(starts)
    todo = list(seen)
    while todo:
        for child in children(todo.pop()):
            if child not in seen:
                seen.add(child)
                todo.append(child)
    return seen


class Model:
    """The consortium as `asker` sees it on one day. `unread` are the members that can't answer it."""

    def __init__(self, members: Mapping[str, Member], asker: str, today: str, unread: set[str]) -> None:
        self.members, self.asker, self.today, self.unread = members, asker, today, unread
        self.index: dict[tuple[str, str, int], dict[Any, list[Row]]] = {}
        self.only_loops = cache(self._only_loops)
        self.inside = cache(self._inside)
        self.parts_of = cache(self._parts_of)

    def rows(self, member: str, relation: str) -> frozenset[Row]:
        return self.members[member].facts.get(relation, frozenset())

    def about(self, member: str, relation: str, value: str, column: int = 0) -> list[Row]:
        if (member, relation, column) not in self.index:
            self.index[member, relation, column] = defaultdict(list)
            for row in self.rows(member, relation):
                self.index[member, relation, column][row[column]].append(row)
        return self.index[member, relation, column].get(value, [])

    def has(self, member: str, habit: str) -> bool:
        return habit in self.members[member].habits

    def readable(self, member: str) -> bool:
        return member in self.members and member not in self.unread

    def holder(self, buyer: str, supplier: str) -> str:
        return buyer if self.is_outside(buyer, supplier) else supplier

    def is_outside(self, buyer: str, supplier: str) -> bool:
        was = any(line[2] == supplier != buyer for each in self.members[buyer].past.changes for line in each.own)
        return bool(self.about(buyer, "outside", supplier) or was and not self.about(buyer, "bom", supplier, column=2))

    def lines(self, part: Part) -> set[tuple[str, str]]:
        number, member = part
        if not self.readable(member):
            return set()
        kits = self.about(member, "kit", number) if self.has(member, "kits") else []
        return {(row[1], row[2]) for row in self.about(member, "bom", number) + kits}

    def _inside(self, part: Part) -> set[Part]:
        return {(number, self.holder(part[1], supplier)) for number, supplier in self.lines(part)}

    def products(self) -> set[str]:
        return {row[0] for row in self.rows(self.asker, "product")}

    def _parts_of(self, product: str) -> set[Part]:
        return closure([(product, self.asker)], self.inside)

    def non_members(self, part: Part, product: str) -> set[str]:
        """Those from which the member buys that number for the product."""
        bought = [
            row for row in self.about(part[1], "bom", part[0], column=1) if self.about(part[1], "outside", row[2])
        ]
        return {row[2] for row in bought if (row[0], part[1]) in self.parts_of(product)}

    def is_raw(self, part: Part) -> bool:
        return bool(self.about(part[1], "raw", part[0]))

    def has_bill(self, part: Part) -> bool:
        return bool(self.lines(part) - {part})

    def _only_loops(self, part: Part) -> bool:
        return all(self.has_bill(each) and not self.is_raw(each) for each in closure([part], self.inside))

    def in_doubt(self, part: Part) -> bool:
        """Whether its bill leads to nothing raw that can be read."""
        return not any(self.readable(each[1]) and self.is_raw(each) for each in closure([part], self.inside))

    def contents_unknown(self, part: Part, product: str) -> bool:
        """A loop is found in the parts that are inside the product, and not in the product too."""
        if not self.readable(part[1]):
            return True
        return not self.is_raw(part) and (
            not self.has_bill(part) or self.only_loops(part) and part != (product, self.asker)
        )

    # The audit.

    def accepted(self, member: str) -> frozenset[str]:
        return AS9100 | {row[0] for row in self.rows(member, "standard")}

    def revocations(self, part: Part) -> list[Row]:
        return [row for row in self.about(part[1], "revoked", part[0]) if row[2] <= self.today]

    def site_standards(self, part: Part, holder: str) -> set[str]:
        if self.revocations(part):
            return set()
        return {row[1] for row in self.about(part[1], "site_certificate", holder) if row[4] <= self.today <= row[5]}

    def standards_held(self, part: Part) -> set[str]:
        number, member = part
        held = self.site_standards(part, member)
        for _, standard, expires, issued in self.about(member, "certificate", number):
            ended = any(
                day >= issued and (other == standard or {other, standard} <= AS9100)
                for _, other, day in self.revocations(part)
            )
            if issued <= self.today <= expires and not ended:
                held.add(standard)
        if self.has(member, "certifier"):
            held |= {
                row[2]
                for row in self.about(CERTIFIER, "issued", member)
                if row[1] == number and row[3] <= self.today <= row[4]
            }
        return held

    def is_revoked(self, part: Part) -> bool:
        later = [
            row[3]
            for row in self.about(part[1], "certificate", part[0])
            if row[1] in self.accepted(part[1]) and row[3] <= min(self.today, row[2])
        ]
        return any(all(issued <= day for issued in later) for _, _, day in self.revocations(part))

    def vetoed(self, part: Part) -> bool:
        number, member = part
        if self.has(member, "blocks") and any(day <= self.today for _, day in self.about(member, "blocked", number)):
            return True
        return self.has(member, "bans") and (member, number) in self.rows(CERTIFIER, "banned")

    def result(self, part: Part, product: str) -> str:
        if not self.readable(part[1]):
            return "finding"
        unknown, suppliers = self.contents_unknown(part, product), self.non_members(part, product)
        held = self.standards_held(part)
        certified = self.about(part[1], "part", part[0]) and held & self.accepted(part[1]) and not self.vetoed(part)
        if not suppliers and certified and held & self.accepted(self.asker) and not unknown:
            return "pass"
        if self.is_revoked(part) or unknown and (not suppliers or self.has_bill(part)):
            return "finding"
        waived = {
            row[1]
            for row in self.about(self.asker, "waiver", part[0])
            if row[4] >= self.today and row[5] in ("", product)
        }
        if part[1] in waived:
            return "accepted"
        closed = [each in waived or self.site_standards(part, each) & self.accepted(self.asker) for each in suppliers]
        return "accepted" if closed and all(closed) else "finding"

    def upstream(self, product: str) -> dict[Part, str]:
        return {part: self.result(part, product) for part in self.parts_of(product)}

    # Recalls and screening.

    def contents(self, lot: Lot) -> set[Lot]:
        if not self.readable(lot.holder):
            return set()
        recorded = self.about(lot.holder, "lot_input", lot.part)
        inputs = {(row[2], row[3], key(row[4])) for row in recorded if key(row[1]) == lot.lot}
        if not inputs:
            inputs = {(row[2], row[3], "*") for row in recorded}
        inputs |= {(*line, "*") for line in self.lines((lot.part, lot.holder)) - {each[:2] for each in inputs}}
        own = {row[2:] for row in recorded if key(row[1]) == lot.lot}
        inputs |= {
            (lot.part, seller, lot.lot)
            for seller in self.sellers(lot) | self.former_sellers(lot)
            if not any(row[:2] == (lot.part, seller) for row in own)
        }
        named = {row[:2] for row in own} - {row[:2] for row in own if row[2] == "*"}
        return {Lot(part, maker, self.holder(lot.holder, maker), each, lot.holder) for part, maker, each in inputs} | {
            Lot(part, maker, self.holder(lot.holder, maker), "*", lot.holder, has_left=True)
            for part, maker in self.former_lines(lot, named)
        }

    def uses_own(self, member: str, part: str) -> bool:
        return any(row[2] == member for row in self.about(member, "bom", part, column=1))

    def sources(self, lot: Lot) -> set[str]:
        """The non-members from which its holder has that number."""
        if not self.readable(lot.holder) or self.has(lot.holder, "old"):
            return set()
        names = {row[2] for row in self.about(lot.holder, "bom", lot.part, column=1)}
        names |= {row[3] for row in self.about(lot.holder, "lot_input", lot.part, column=2)}
        noticed = {row[2] for row in self.about(lot.holder, "notice", lot.part, column=1)}
        return {each for each in names if self.about(lot.holder, "outside", each)} | {
            each for each in noticed if self.is_outside(lot.holder, each)
        }

    def sellers(self, lot: Lot) -> set[str]:
        """The members whose part its holder only passes on."""
        member, part = lot.holder, lot.part
        if self.has(member, "old") or self.about(member, "bom", part) or self.uses_own(member, part):
            return set()
        names = {row[2] for row in self.about(member, "bom", part, column=1)}
        offers = any(self.about(member, table, part) for table in ("raw", "product", "shipment"))
        return {each for each in names if offers and not self.about(member, "outside", each)}

    def former_sellers(self, lot: Lot) -> set[str]:
        """A later lot is old stock, unless the part now has a bill or a supplier."""
        member, part, past = lot.holder, lot.part, self.members[lot.holder].past
        uses = self.about(member, "bom", part, column=1)
        names = {row[2] for row in uses} | {row[3] for row in self.about(member, "lot_input", part, column=2)}
        is_raw = self.is_raw((part, member)) and not any(self.about(member, "outside", each) for each in names)
        is_sold = any(self.about(member, table, part) for table in ("product", "shipment"))
        if lot.lot == "*" or not (is_raw or is_sold or any(part in each.offered for each in past.changes)):
            return set()
        since = past.born.get((part, lot.lot), 0) if uses or self.about(member, "bom", part) else 0
        return {seller for each in past.changes[since:] for number, seller in each.bought if number == part}

    def former_lines(self, lot: Lot, named: set[Row]) -> set[Row]:
        """Those that have left since the lot came, at any depth of its holder's bills, but for what it traces."""
        changes = self.members[lot.holder].past.changes
        found: set[Row] = set()

        def below(step: tuple[str, int, bool]) -> set[tuple[str, int, bool]]:
            part, since, is_top = step
            first = next((at for at in range(since, len(changes)) if part in changes[at].touched), None)
            if first is None:
                return set()
            skipped = named if is_top else set()
            lost = {line[1:] for each in changes[first:] for line in each.lost if line[0] == part} - skipped
            found.update(lost)
            lines = lost | (self.lines((part, lot.holder)) - skipped)
            return {(each, first, False) for each, maker in lines if self.holder(lot.holder, maker) == lot.holder}

        if lot.lot != "*":
            closure([(lot.part, self.members[lot.holder].past.born.get((lot.part, lot.lot), 0), True)], below)
        return found

    def is_unrecorded(self, part: str, lot: str) -> bool:
        """Whether the asker records lots of that part, but not this one."""
        lots = {key(row[1]) for table in ("shipment", "lot_input") for row in self.about(self.asker, table, part)}
        lots |= {key(row[4]) for row in self.about(self.asker, "lot_input", part, column=2)} - {"*"}
        return bool(lots) and lot not in lots | {"*"}

    def counts(self, lot: Lot, issuer: str, notice: Row) -> bool:
        """Whether a notice for its number is for its maker, by any name."""
        if notice[2] in {lot.maker, lot.holder} | (self.sources(lot) if lot.maker == lot.holder else set()):
            return True
        return notice[2] == issuer == lot.buyer and not self.makes(issuer, lot.part)

    def makes(self, member: str, part: str) -> bool:
        return self.uses_own(member, part) or all(self.about(member, table, part) for table in ("bom", "part"))

    def contained(self, product: str, lot: str) -> set[Lot]:
        return closure([Lot(product, self.asker, self.asker, key(lot), self.asker)], self.contents)

    def untraceable(self, lot: Lot, product: str) -> bool:
        """Earlier rules do not say which parts are raw, so a loop through them is found only in their own part."""
        part = (lot.part, lot.holder)
        if lot.has_left and self.readable(lot.holder) and not self.has_bill(part):
            if any(lot.part in each.known for each in self.members[lot.holder].past.changes):
                return False
        if (
            self.readable(lot.holder)
            and self.only_loops(part)
            and any(self.has(member, "old") for _, member in closure([part], self.inside))
        ):
            return self.has(lot.holder, "old")
        return self.contents_unknown(part, product) or self.has(lot.holder, "old")

    def starts(self) -> set[tuple[str, str, str]]:
        shipped = {(part, key(lot), customer) for part, lot, customer, _ in self.rows(self.asker, "shipment")}
        made = {(row[0], key(row[1])) for row in self.rows(self.asker, "lot_input") if row[0] in self.products()}
        unshipped = {(product, "*") for product in self.products() - {each[0] for each in shipped}}
        return shipped | {(*each, "") for each in (made | unshipped) - {each[:2] for each in shipped}}

    def recalls(self, starts: Iterable[tuple[str, str, str]]) -> set[Row]:
        """Rows of product, lot, customer, part, maker, part's lot, notice, issuer and status."""
        found: set[Row] = set()
        contents = {start: self.contained(*start[:2]) for start in starts}
        # The asker's notice under its own name, for a part that it buys, counts wherever that part is.
        bought = {
            (lot.maker, notice)
            for lots in contents.values()
            for lot in lots
            for notice in self.about(self.asker, "notice", lot.part, column=1)
            if lot.buyer == self.asker != lot.holder
            and notice[2] == self.asker
            and self.counts(lot, self.asker, notice)
            and (key(notice[3]) in (lot.lot, "*") or lot.lot == "*")
        }
        for start, lots in contents.items():
            if self.is_unrecorded(*start[:2]):
                found.add((*start, start[0], self.asker, "", "", "", "unknown"))
            for lot in lots:
                if self.untraceable(lot, start[0]):
                    found.add((*start, lot.part, lot.maker, "", "", "", "unknown"))
                for issuer in filter(self.readable, {lot.holder, lot.buyer, self.asker}):
                    for row in self.about(issuer, "notice", lot.part, column=1):
                        notice, part, _, named, _, day = row
                        is_bought = issuer == self.asker and bool({(lot.maker, row), (lot.holder, row)} & bought)
                        if (self.counts(lot, issuer, row) or is_bought) and day <= self.today:
                            sure = key(named) in (lot.lot, "*")
                            if sure or lot.lot == "*":
                                found.add(
                                    (
                                        *start,
                                        part,
                                        lot.maker,
                                        lot.lot,
                                        notice,
                                        issuer,
                                        "affected" if sure else "possibly affected",
                                    )
                                )
        return found

    def declared(self, lot: Lot, topic: str) -> list[Row]:
        def of(part: str, maker: str) -> list[Row]:
            return [
                row
                for row in self.about(lot.holder, "declaration", part)
                if row[1] == maker and key(row[2]) == key(topic)
            ]

        return of(lot.part, lot.maker) or ([] if of(lot.part, lot.holder) else of("*", lot.maker))

    def declared_by_buyer(self, lot: Lot, topic: str) -> list[Row]:
        """Those under its buyer's name, which can be findings, but cover nothing."""
        rows = self.about(lot.holder, "declaration", lot.part)
        return [row for row in rows if row[1] == lot.holder and key(row[2]) == key(topic)]

    def screen(self, topic: str, products: Iterable[str]) -> tuple[set[Row], dict[str, int]]:
        """Rows of product, part, maker, value, list and status; and the number of parts for each value."""
        found: set[Row] = set()
        parts: dict[str, set[Row]] = defaultdict(set)
        for product in products:
            for lot in self.contained(product, "*"):
                about = (product, lot.part, lot.maker)
                if self.untraceable(lot, product):
                    found.add((*about, "", "", "unknown"))
                if not self.readable(lot.holder) or self.has(lot.holder, "old"):
                    continue
                declared = self.declared(lot, topic)
                if not any(row[4] >= self.today for row in declared):
                    found.add((*about, "", "", "undeclared"))
                for value in {key(row[3]) for row in declared + self.declared_by_buyer(lot, topic)}:
                    parts[value].add(about[1:])
                    lists = [
                        row[2]
                        for row in self.rows(self.asker, "restricted")
                        if (key(row[0]), key(row[1])) == (key(topic), value)
                    ]
                    found |= {(*about, value, each, "restricted") for each in lists}
        return found, {value: len(each) for value, each in parts.items()}
