"""Seeded random members, and random changes to them."""

import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace

from model import CERTIFIER, Member, Row

DAYS = ["2027-01-01", "2027-02-01", "2027-03-01", "2027-03-02", "2027-04-01"]
"""Facts begin and end on these days, and queries are asked on them."""
NON_MEMBERS = ["Stickwell", "Boltco"]
STANDARDS = ["AS9100"] * 5 + ["EN 9100", "ISO 9001", "NADCAP"]
TOPICS = {"origin": ["DE", " de", "FR", "XX", "xx "], "svhc": ["none", "lead", "Lead", "Pb"]}
HABITS = {
    "certifier": "certificate_of(P, S, F, U) :- issued@certifier(self, P, S, F, U).",
    "blocks": "veto(P) :- blocked(P, Day), Day <= today.",
    "bans": "veto(P) :- part(P), banned@certifier(self, P).",
    "kits": "component(A, P, S, 1, S) :- kit(A, P, S).\nhas_bill(A) :- kit(A, _, _).",
    "narrow": "",
}
CERTIFIERS_RULES = """
.decl issued(member: text, part: text, standard: text, first: date, last: date).
.decl banned(member: text, part: text).
.export issued, banned.
"""
NEWER_TABLES = {"lot_input", "shipment", "notice", "declaration", "restricted"}


def rules_of(member: Member, standard: str, names: list[str]) -> str:
    """The standard rules with the member's habits. A narrow member exports to all but the first, which sells to nobody."""
    rules = standard
    if member.habits & {"blocks", "bans"}:
        rules = rules.replace(
            "status(P, certified) :- certified(P).",
            "status(P, certified) :- certified(P), not veto(P).\nstatus(P, vetoed) :- certified(P), veto(P).",
        )
    if "narrow" in member.habits:
        exported = ".export source, component, status, certified, certificate_of, evidence"
        rules = rules.replace(f"{exported}, accepted.", f".export accepted.\n{exported} to {', '.join(names[1:])}.")
    own = [HABITS[habit] for habit in sorted(member.habits - {"old"})]
    return "\n".join(
        [
            rules,
            ".decl blocked(part: text, day: date).",
            ".decl kit(assembly: text, part: text, supplier: text).",
            *own,
            "",
        ]
    )


class Generator:
    """Part numbers are the same for every seed and member, so that what a node remembers is put to the test."""

    def __init__(self, seed: int, names: list[str], old: set[str], size: int) -> None:
        self.random = random.Random(seed)
        self.names, self.old, self.size = names, old, size
        self.flaws = self.random.choice([0.02, 0.1, 0.3])
        self.loops = self.random.choice([0, 0.03, 0.15])
        self.ring = self.random.choice([0, 3, 25, 60])
        self.outlets = self.random.choice([0, 0.1, 0.1])
        self.strangers = self.random.choice([0, 0, 0, 0.02])
        self.habits = self.random.choice([0, 0.1, 0.25])

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def lot(self) -> str:
        return self.random.choice(["L1", "L2", "L3", "l1", " L2", "l4"])

    def end(self) -> str:
        return self.random.choice(DAYS) if self.chance(self.flaws) else "2030-01-01"

    def start(self) -> str:
        return self.random.choice(DAYS) if self.chance(self.flaws / 2) else "2020-01-01"

    def line(self, name: str, rank: int) -> tuple[str, str]:
        if self.chance(0.12):
            return f"N{self.random.randrange(4)}", self.random.choice(NON_MEMBERS)
        if self.chance(self.strangers):
            return "P1", "stranger"
        if self.ring and self.chance(0.08):
            step = self.random.randrange(self.ring)
            return f"R{step}", self.on_ring(step)
        lowest = 0 if self.chance(self.loops) else min(rank + 1, self.size - 1)
        return f"P{self.random.randrange(lowest, self.size)}", name if self.chance(0.2) else self.random.choice(
            self.names[1:]
        )

    def on_ring(self, step: int) -> str:
        return self.names[1 + step % (len(self.names) - 1)]

    def member(self, name: str) -> Member:
        facts: dict[str, set[Row]] = defaultdict(set)
        facts["outside"] = {(each,) for each in NON_MEMBERS}
        facts["product"] = {(f"P{rank}",) for rank in range(self.size // 3)}
        facts["standard"] = {(each,) for each in STANDARDS[-2:] if self.chance(0.5)}
        for rank in range(self.size):
            made = rank < self.size * 0.7 and not self.chance(self.flaws / 3)
            self.part(
                facts,
                name,
                f"P{rank}",
                {self.line(name, rank) for _ in range(self.random.randint(1, 3))} if made else set(),
            )
        for step in range(self.ring):
            if self.on_ring(step) == name:
                after = (step + (self.random.randint(0, 5) if self.chance(0.04) else 1)) % self.ring
                self.part(
                    facts,
                    name,
                    f"R{step}",
                    {(f"R{after}", self.on_ring(after))}
                    | ({self.line(name, self.size // 2)} if self.chance(self.outlets) else set()),
                )
        bought = sorted({row[1:3] for row in facts["bom"] if row[2] in NON_MEMBERS})
        for part, supplier in bought:
            self.bought(facts, name, part, supplier)
        for holder in [name, *NON_MEMBERS]:
            if self.chance(0.4):
                facts["site_certificate"].add(
                    (holder, self.random.choice(STANDARDS), "1", "Skycert", self.start(), self.end())
                )
            if self.chance(0.6) and (holder == name or any(each[1] == holder for each in bought)):
                self.declare(facts, "*", holder)
        for topic, values in TOPICS.items():
            facts["restricted"] |= {
                (topic.title(), self.random.choice(values[1:]), f"list {each}") for each in range(2)
            }
        for _ in range(self.size // 2):
            part, maker = self.line(name, 0)
            scope = () if name in self.old else (self.random.choice(["", "", "P0", "P1"]), "")
            facts["waiver"].add((part, maker, "checked", "Dana", self.end(), *scope))
        self.notices(facts, name)
        habits = {habit for habit in HABITS if self.chance(self.habits)} - (
            {"narrow"} if name == self.names[0] else set()
        )
        if name in self.old:
            habits.add("old")
        return Member(
            {
                table: frozenset(rows)
                for table, rows in facts.items()
                if name not in self.old or table not in NEWER_TABLES
            },
            frozenset(habits),
        )

    def part(self, facts: dict[str, set[Row]], name: str, part: str, lines: set[tuple[str, str]]) -> None:
        facts["bom"] |= {(part, *line, 1) for line in lines}
        if self.chance(0.05) if lines else not self.chance(self.flaws / 3):
            facts["raw"].add((part,))
        if lines and self.chance(0.1):
            facts["kit"].add((part, f"P{self.size - 1}", self.random.choice(self.names[1:])))
        if self.chance(self.flaws / 4) and not lines and (part,) not in facts["product"]:
            return
        facts["part"].add((part,))
        for _ in range(0 if self.chance(self.flaws) else self.random.choice([1, 1, 2])):
            issued = self.start()
            facts["certificate"].add((part, self.random.choice(STANDARDS), max(issued, self.end()), issued))
        if self.chance(self.flaws / 2):
            facts["revoked"].add((part, "AS9100", self.random.choice(DAYS)))
        if self.chance(0.1):
            facts["blocked"].add((part, self.random.choice(DAYS)))
        if self.chance(0.7):
            self.declare(facts, part, name)
        for lot in sorted({self.lot() for _ in range(self.random.randint(0, 3))}):
            former = [self.line(name, self.size // 2)] if self.chance(0.1) else []
            for line in sorted(lines) + former:
                facts["lot_input"] |= {
                    (part, lot, *line, "*" if self.chance(0.1) else self.lot())
                    for _ in range(self.random.choice([0, 1, 1, 2]))
                }
        if self.chance(0.6 if (part,) in facts["product"] else 0.05):
            facts["shipment"] |= {
                (part, self.lot(), self.random.choice(["Airways", "Navy"]), DAYS[0]) for _ in range(2)
            }

    def bought(self, facts: dict[str, set[Row]], name: str, part: str, supplier: str) -> None:
        if self.chance(0.2):
            line = (f"P{self.size - 1}", self.random.choice(self.names[1:]))
            facts["bom"].add((part, *line, 1))
            facts["lot_input"].add((part, self.lot(), *line, self.lot()))
        elif not self.chance(self.flaws):
            facts["raw"].add((part,))
        if self.chance(0.6):
            self.declare(facts, part, name if self.chance(0.1) else supplier)

    def declare(self, facts: dict[str, set[Row]], part: str, maker: str) -> None:
        for topic, values in TOPICS.items():
            for _ in range(self.random.choice([0, 1, 1, 1, 2])):
                value = self.random.choice(values) if self.chance(self.flaws * 2) else values[0]
                facts["declaration"].add(
                    (part, maker, self.random.choice([topic, topic.upper()]), value, self.end(), "doc")
                )

    def notices(self, facts: dict[str, set[Row]], name: str) -> None:
        lines = sorted({row[1:3] for row in facts["bom"]})
        for number in range(self.random.randint(0, 2 + self.size // 4)):
            part, maker = self.random.choice(
                [(*self.random.choice(sorted(facts["part"])), name), self.random.choice(lines), self.line(name, 0)]
            )
            if maker in NON_MEMBERS and self.chance(0.4):
                maker = self.random.choice([name, name, *self.names])
            if (
                maker != name
                or (part,) in facts["part"]
                or any(line[0] == part and line[1] in NON_MEMBERS for line in lines)
            ):
                facts["notice"].add(
                    (
                        f"{name}-{number}",
                        part,
                        maker,
                        "*" if self.chance(0.2) else self.lot(),
                        "recall",
                        self.random.choice(DAYS),
                    )
                )

    def certifier(self) -> Member:
        def some(row: Callable[[str, str], Row]) -> frozenset[Row]:
            return frozenset(
                row(name, f"P{rank}") for name in self.names for rank in range(self.size) if self.chance(0.3)
            )

        return Member(
            {
                "issued": some(lambda name, part: (name, part, "AS9100", "2020-01-01", self.end())),
                "banned": some(lambda name, part: (name, part)),
            }
        )

    def peer(self, name: str) -> Member:
        return self.certifier() if name == CERTIFIER else self.member(name)

    def changed(self, name: str, before: Member) -> Member:
        """Takes a habit, a table or one part's rows from another draw of the member."""
        other = self.peer(name)
        if self.chance(0.15):
            return replace(before, habits=other.habits)
        tables = sorted(set(before.facts) | set(other.facts))
        table = self.random.choice(
            tables + [each for each in tables if each in ("bom", "certificate", "lot_input", "notice")] * 2
        )
        old, new = before.facts.get(table, frozenset()), other.facts.get(table, frozenset())
        differing = sorted({row[0] for row in old ^ new})
        if differing and self.chance(0.7):
            first = self.random.choice(differing)
            new = frozenset({row for row in old if row[0] != first} | {row for row in new if row[0] == first})
        return replace(before, facts={**before.facts, table: new})
