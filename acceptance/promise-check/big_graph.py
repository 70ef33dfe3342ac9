"""The workload of `big-walks`: a changing supply graph of about 65,000 parts, and its members' own rules."""

import random
from collections.abc import Iterable
from itertools import accumulate
from typing import Any

from catalogue import day

Fact = tuple[Any, ...]  # a relation's name, and then a row
Part = tuple[str, str]  # a number and its maker

MAKERS = [f"w{i:02}" for i in range(40)]
CERTIFIERS = ["c0", "c1"]
MEMBERS = MAKERS + CERTIFIERS
BUYERS = MAKERS[10:16]  # who have products, and are asked
NON_MEMBERS = ["Alder", "Tiewell & Söhne"]
ALWAYS = "0001-01-01"

# For each tier: its parts, the lines in one of their bills, and the tier that those name.
# The A tiers have no loop and no missing bill, so that `quantities` has totals.
TIERS = {
    "A1": (60, 8, "A2"),
    "A2": (400, 7, "A3"),
    "A3": (2000, 5, "A4"),
    "A4": (6000, 0, ""),
    "B1": (120, 9, "B2"),
    "B2": (800, 8, "B3"),
    "B3": (4000, 6, "B4"),
    "B4": (16_000, 4, "B5"),
    "B5": (36_000, 0, ""),
}
# For each product: how many lines name each tier.
PRODUCTS = {
    "exact": {"A1": 50},
    "small": {"B1": 5},
    "medium": {"B1": 14, "A1": 5},
    "large": {"B1": 400, "A1": 100},
    "looped": {},
}
RINGS = {"ring": 40, "fickle-ring": 36}
COLUMNS = {
    "part": 1,
    "raw": 1,
    "bom": 4,
    "certificate": 4,
    "revoked": 3,
    "outside": 1,
    "product": 1,
    "standard": 1,
    "site_certificate": 6,
    "waiver": 5,
    "substitute": 3,
    "routing": 2,
    "superseded": 2,
    "concession": 2,
    "approval": 2,
}
DECLARATIONS = """
.decl substitute(part: text, other: text, supplier: text).
.decl routing(assembly: text, part: text).
.decl superseded(old: text, new: text).
.decl concession(part: text, expires: date).
.decl approval(part: text, expires: date).
.export approved.
.mode approved(+, ?).
approved(P, Until) :- approval(P, Until).
"""
# The history has each of a member's practices as a fact, ("practice", name).
PRACTICES = {
    "substitutes": "component(A, Other, S, Q, S) :- bom(A, C, _, Q), substitute(C, Other, S).",
    "routing": "component(A, P, self, 1.0, self) :- routing(A, P). has_bill(A) :- routing(A, P), P != A.",
    "successors": """successor(Old, New) :- superseded(Old, New).
        successor(Old, New) :- superseded(Old, Next), successor(Next, New).
        component(A, New, S, Q, S) :- bom(A, Old, S, Q), successor(Old, New).""",
    "concessions": 'certificate_of(P, "AS9100", 0001-01-01, Until) :- concession(P, Until), Until >= today.',
} | {
    certifier: f"""certificate_of(P, "AS9100", 0001-01-01, Until) :- approved@{certifier}(P, Until).
        covered_by(P, "AS9100", Until, 0001-01-01) :- approved@{certifier}(P, Until)."""
    for certifier in CERTIFIERS
}


def rules(standard_rules: str, facts: Iterable[Fact]) -> str:
    return standard_rules + DECLARATIONS + "\n".join(PRACTICES[name] for _, name in sorted(facts)) + "\n"


def number(tier: str, serial: int) -> str:
    """Makers use the same numbers. Some need escapes in JSON, or a length of more than one byte."""
    return f"{tier}-{serial}" + {7: ' Düse "3\\8" 軸𝛑', 19: "/" + "long" * 40}.get(serial % 50, "")


class Graph:
    """What never changes: who makes which part, and the order of the rings."""

    def __init__(self, seed: int) -> None:
        rng, skew = random.Random(f"{seed} graph"), list(accumulate(1 / (i + 2) for i in range(len(MAKERS))))
        self.parts: dict[str, list[Part]] = {tier: [] for tier in TIERS}
        self.made: dict[tuple[str, str], list[str]] = {(maker, tier): [] for maker in MAKERS for tier in TIERS}
        for tier, (size, _, _) in TIERS.items():
            for maker in rng.choices(MAKERS, cum_weights=skew, k=size):
                own = self.made[maker, tier]
                own.append(number(tier, len(own)))
                self.parts[tier].append((own[-1], maker))
        self.rings = {ring: rng.sample(MAKERS, size) for ring, size in RINGS.items()}


class Books:
    """Makes up one member's facts. They come in slots, no two of which share a fact. A write redraws some slots."""

    def __init__(self, graph: Graph, peer: str, seed: int) -> None:
        self.graph, self.peer, self.rng = graph, peer, random.Random(f"{seed} books {peer}")
        self.filled: dict[tuple[str, str], set[Fact]] = {}
        if peer in CERTIFIERS:
            numbers = sorted({part for parts in graph.parts.values() for part, _ in parts})
            self.many, self.few = [("approval", part) for part in numbers], []
            return
        self.many = [("part", part) for tier in TIERS for part in graph.made[peer, tier]]
        self.many += [("alternatives", number(tier, n)) for tier in ("A3", "A4", "B4", "B5") for n in range(25)]
        self.few = [("link", ring) for ring in RINGS] + [("site", ""), ("resold", "resold")]
        if peer in BUYERS:
            self.few += [("product", product) for product in PRODUCTS] + [("waivers", "")]

    def redraw(self, slots: Iterable[tuple[str, str]]) -> tuple[set[Fact], set[Fact]]:
        """Returns the facts to remove, and those to add."""
        before: set[Fact] = set()
        after: set[Fact] = set()
        for kind, key in slots:
            before |= self.filled.get((kind, key), set())
            self.filled[kind, key] = set(getattr(self, kind)(key))
            after |= self.filled[kind, key]
        return before - after, after - before

    def some_slots(self, count: int) -> list[tuple[str, str]]:
        return self.rng.sample(self.many, count) + [slot for slot in self.few if self.chance(0.15)]

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def expiry(self) -> str:
        return day(self.rng.choice([-40, -1, 0, 10]) if self.chance(0.08) else self.rng.randrange(400, 600))

    def line(self, assembly: str, tier: str) -> Fact:
        own = self.graph.made[self.peer, tier]
        is_own = len(own) > 20 and self.chance(0.3)
        part = (self.rng.choice(own), self.peer) if is_own else self.rng.choice(self.graph.parts[tier])
        return "bom", assembly, *part, self.rng.choice([1, 1, 2, 12, 0.25])

    def papers(self, part: str) -> Iterable[Fact]:
        if self.chance(0.99):
            yield "part", part
        for _ in range(self.rng.choices([0, 1, 2, 3], [4, 86, 8, 2])[0]):
            standard = self.rng.choices(["AS9100", "EN 9100", "ISO9001"], [16, 2, 2])[0]
            issued = self.rng.choices([ALWAYS, day(-100), day(11)], [60, 37, 3])[0]
            yield "certificate", part, standard, max(issued, self.expiry()), issued
            if self.chance(0.02):
                yield "revoked", part, standard, day(self.rng.choice([-200, -5, 0, 11]))
        if self.chance(0.02):
            yield "concession", part, self.expiry()

    # One method for each kind of slot

    def part(self, part: str) -> Iterable[Fact]:
        yield from self.papers(part)
        tier = part[:2]
        _, lines, below = TIERS[tier]
        if tier in ("B4", "B5") and self.chance(0.002):
            return
        if not lines:
            yield "raw", part
            return
        for _ in range(self.rng.randint(lines - 2, lines + 2)):
            yield self.line(part, below)
        if (own := self.graph.made[self.peer, below]) and self.chance(0.1):
            yield "routing", part, self.rng.choice(own)
        if tier == "B4" and self.chance(0.02):
            yield self.line(part, "B3")
        if tier == "B4" and self.chance(0.01):
            serial = self.rng.randrange(20)
            yield "bom", part, f"X-{serial}", NON_MEMBERS[serial % 2], 1
        if tier == "B4" and self.chance(0.002):
            yield "bom", part, "resold", self.rng.choice(MAKERS), 1

    def alternatives(self, part: str) -> Iterable[Fact]:
        if self.chance(0.5):
            yield "substitute", part, *self.rng.choice(self.graph.parts[part[:2]])
        if part[0] == "B" and self.chance(0.6):
            yield "superseded", part, number(part[:2], self.rng.randrange(30))

    def link(self, ring: str) -> Iterable[Fact]:
        """The fickle ring breaks, mends and takes short cuts, so that learnt paths go stale."""
        order = self.graph.rings[ring]
        step = 1 if ring == "ring" else self.rng.choices([1, 3, 0], [90, 7, 3])[0]
        yield from self.papers(ring)
        yield self.line(ring, "B4")
        if step:
            place = order.index(self.peer) if self.peer in order else 0
            yield "bom", ring, ring, order[(place + step) % len(order)], 1

    def resold(self, part: str) -> Iterable[Fact]:
        """Two makers name each other, and often neither has anything raw."""
        yield from self.papers(part)
        yield "bom", part, part, MAKERS[MAKERS.index(self.peer) ^ 1], 1
        if self.chance(0.3):
            yield "raw", part

    def product(self, product: str) -> Iterable[Fact]:
        yield "product", product
        yield from self.papers(product)
        for tier, lines in PRODUCTS[product].items():
            yield from (self.line(product, tier) for _ in range(lines))
        if product != "exact":
            yield self.line(product, "A4")
            yield from (("bom", product, ring, self.rng.choice(MAKERS), 1) for ring in RINGS)

    def site(self, _: str) -> Iterable[Fact]:
        yield from (("outside", name) for name in NON_MEMBERS)
        if self.chance(0.4):
            yield "standard", "ISO9001"
        if self.chance(0.1):
            yield "site_certificate", self.peer, "EN 9100", "S-1", "Registrar", day(-100), self.expiry()

    def waivers(self, _: str) -> Iterable[Fact]:
        for part in self.rng.sample(self.graph.parts["B4"], 400):
            yield "waiver", *part, "second source", "dana", self.expiry()

    def approval(self, part: str) -> Iterable[Fact]:
        if self.chance(0.5):
            yield "approval", part, self.expiry()

    def spares(self, name: str) -> Iterable[Fact]:
        """They are in no product. They make a sync so large that it is saved in pieces."""
        for serial in range(25_000):
            if self.peer in CERTIFIERS:
                yield "approval", f"{name}-{serial}", self.expiry()
            else:
                yield self.line(f"{name}-{serial}", "A4")
                yield "certificate", f"{name}-{serial}", "AS9100", self.expiry(), ALWAYS

    def practices(self, _: str) -> Iterable[Fact]:
        if self.peer in MAKERS and self.chance(0.5):
            names = [name for name in PRACTICES if name not in CERTIFIERS] + [self.rng.choice(CERTIFIERS)]
            yield from (("practice", name) for name in names if self.chance(0.4))
