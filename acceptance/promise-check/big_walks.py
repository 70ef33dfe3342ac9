"""Scenarios whose audits have up to 50,000 parts, and their judge. See big_graph.py and big_oracle.py."""

import base64
import itertools
import json
import random
import time
import zlib
from collections.abc import Iterable
from typing import Any

import big_graph
import big_oracle
import catalogue
import world
from big_graph import BUYERS, CERTIFIERS, COLUMNS, MEMBERS, Fact
from big_oracle import FORMS, Record, State, Walk, differences
from judge import Broken, Judge, require, some
from rig import Rig, verdict_of
from scenarios import around, down, lose_disk, network_fault, rounds

Event = dict[str, Any]

DEADLINE = 20.0
SHORT_DEADLINE = 6.0  # of the queries that are meant to end during an outage
DAY_SECONDS = 40
SOURCE = "source($part, X, M)"
QUERIES = {
    "audit": f"?- {SOURCE}, status@M(X, S).",
    "ordered": f"?- {SOURCE}, status@M(X, S) order by X.",
    "sources": f"?- {SOURCE}.",
    "uncertified": f"?- {SOURCE}, not certified@M(X).",
    "certificates": f"?- {SOURCE}, certificate_of@M(X, S, From, Until).",
    "count": f"?- N = count {{ X, M : {SOURCE}, not certified@M(X) }}.",
    "closure": "r(X, M) :- component($part, X, M, _, _). r(X, M) :- r(A, B), component@B(A, X, M, _, _). ?- r(X, M).",
}
MIX = dict.fromkeys([*QUERIES, *FORMS], 1) | {"audit": 4, "upstream": 5}
WIDEST = max(COLUMNS.values())
# Random bills have much that a careful clerk would query, such as two quantities for one part.
UNCHECKED = "skip_check=names,quantities,assemblies,revocations"


def dump_query() -> str:
    def rule(relation: str, columns: str) -> str:
        terms = ", ".join(columns) + ', "", ""' * (relation == "waiver")  # No waiver here has a scope.
        return f'f("{relation}", {", ".join(columns.ljust(WIDEST, "0"))}) :- {relation}({terms}).\n'

    return "".join(rule(name, "ABCDEF"[:width]) for name, width in COLUMNS.items()) + "?- f(R, A, B, C, D, E, F)."


def request(spec: Event) -> Event:
    kind, parameters = spec["kind"], {name: spec[name] for name in ("part", "days") if name in spec}
    if kind == "dump":
        return {"query": dump_query()}
    if kind == "where-used":
        parameters = {"part": spec["sought"], "maker": spec["maker"]}
    return ({"form": kind} if kind in FORMS else {"query": QUERIES[kind]}) | {"parameters": parameters}


def by_relation(facts: Iterable[Fact]) -> dict[str, list[list[Any]]]:
    found: dict[str, list[list[Any]]] = {}
    for relation, *row in facts:
        found.setdefault(relation, []).append(row)
    return found


class Clients:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.graph = rig, big_graph.Graph(rig.seed)
        self.books = {peer: big_graph.Books(self.graph, peer, rig.seed) for peer in MEMBERS}
        self.versions = dict.fromkeys(MEMBERS, 0)
        self.completed: list[tuple[Event, dict[str, int]]] = []

    def write(self, peer: str, how: str, slots: list[tuple[str, str]]) -> None:
        """Every write is conditional, and sent until its outcome is known. So each version has one known state."""
        rig, books, version = self.rig, self.books[peer], self.versions[peer]
        change = dict(zip(("remove", "add"), map(by_relation, books.redraw(slots)), strict=True))
        if how == "rules":
            method, kind = "PUT", "text/plain"
            path = f"/rules?if_version={version}&widen=true&discard_own_rules=true&{UNCHECKED}"
            body = big_graph.rules(rig.standard_rules, books.filled[slots[0]])
        elif how == "sync":
            method, kind = "POST", "application/x-ndjson"
            path = f"/load?if_version={version}&allow_removals=true&allow_withdrawals=true&{UNCHECKED}"
            rows = by_relation(itertools.chain(*books.filled.values()))
            sections = [[{"relation": name, "mode": "replace"}, *rows.get(name, [])] for name in COLUMNS]
            body = "".join(json.dumps(line) + "\n" for line in itertools.chain(*sections, [{"end": True}]))
        else:
            method, path, kind = "POST", f"/facts?allow_withdrawals=true&{UNCHECKED}", "application/json"
            body = json.dumps(change | {"if_version": version})
        for attempt in itertools.count():
            reply = rig.exchange(peer, method, path, body.encode(), content_type=kind)
            rig.log("write", write=None if attempt else change, attempt=attempt, if_version=version, **reply)
            if reply["http"] in (200, 409) and "error" not in reply:
                self.versions[peer] += 1
                rig.log("evidence", of=f"big_{how}", count=int(version >= 2))
                return
            if rig.closed.wait(0.3):
                return

    def load(self, peer: str) -> None:
        self.write(peer, "rules", [("practices", "")])
        self.write(peer, "sync", self.books[peer].many + self.books[peer].few)

    def keep_writing(self, peer: str) -> None:
        books = self.books[peer]
        while not self.rig.stopping.wait(books.rng.uniform(0, 1 if peer in CERTIFIERS else 5)):
            how = books.rng.choices(["facts", "sync", "rules"], [86, 9, 5])[0]
            count = len(books.many) // 20 if how == "sync" else books.rng.randint(1, 20)
            self.write(peer, how, [("practices", "")] if how == "rules" else books.some_slots(count))

    def question(self, rng: random.Random, kind: str) -> Event:
        spec = {"kind": kind, "peer": rng.choice(BUYERS)}
        if kind == "where-used":
            sought, maker = rng.choice(self.graph.parts[rng.choice(["A4", "B3", "B5"])])
            return spec | {"sought": sought, "maker": maker}
        if kind == "expiring":
            return spec | {"part": rng.choice(["exact", "small"]), "days": rng.choice([3, 13])}
        product = "exact" if kind == "quantities" else rng.choice(["exact", "small", "small", "medium", "large"])
        return spec if kind == "portfolio" else spec | {"part": product}

    def ask(self, spec: Event, deadline: float = DEADLINE, copy: str = "", phase: str = "load", **more: Any) -> Event:
        rig, peer, token = self.rig, spec["peer"], "owner" if spec["kind"] == "dump" else "auditor"
        body = json.dumps(request(spec) | {"deadline_ms": round(1000 * deadline), "today": world.TODAY} | more)
        reply = rig.exchange(peer, "POST", "/query", body.encode(), copy or rig.live_copy(peer), token, deadline + 15)
        if (verdict := verdict_of(reply)).get("status") == "complete" and phase != "final":
            self.completed += [(spec, verdict["versions"])] * (spec.get("part") != "looped")
        packed = base64.b64encode(zlib.compress(reply["body"].encode(), 1)).decode()
        reply |= {"packed": packed, "body": reply["body"][-3000:]}
        return rig.log("walk", spec=spec, deadline=deadline, phase=phase, **more, **reply)

    def keep_asking(self, number: int) -> None:
        rng, kinds = random.Random(f"{self.rig.seed} walks {number}"), [k for k, n in MIX.items() for _ in range(n)]
        for kind in itertools.cycle(rng.sample(kinds, len(kinds))):
            if self.rig.stopping.wait(0.3):
                return
            self.ask(self.question(rng, kind))
            if rng.random() < 0.1 and self.completed:
                spec, versions = random.choice(self.completed)
                self.ask(spec, as_of=versions)

    def keep_circling(self) -> None:
        """Audits that are little more than the two rings, so that learnt paths decide their rows."""
        rng = random.Random(f"{self.rig.seed} rings")
        while not self.rig.stopping.wait(0.1):
            self.ask(self.question(rng, rng.choice(["audit", "upstream", "uncertified"])) | {"part": "looped"})

    def outage(self, nodes: list[str]) -> None:
        rig = self.rig
        rig.strike(nodes, "kill")
        kinds = ["audit", "upstream", rig.rng.choice(["uncertified", "count"]), rig.rng.choice(list(FORMS)[1:])]
        for thread in [rig.spawn(self.ask, self.question(rig.rng, kind), SHORT_DEADLINE) for kind in kinds]:
            thread.join()
        rig.restore(nodes)

    def insist(self, task: Event) -> None:
        while self.ask(phase="final", **task)["http"] == 429 and not self.rig.closed.wait(0.2):
            pass


class NightlyClients(Clients):
    """Nodes build hash index files only while nothing is loaded. Those must then stay right through a night."""

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        self.spares = {"w00": [("spares", "S")], "w03": [("spares", "long" * 40)], "c0": [("spares", "S")]}

    def load(self, peer: str) -> None:
        super().load(peer)
        self.write(peer, "sync", self.spares.get(peer, []))

    def keep_writing(self, peer: str) -> None:
        books, next_night = self.books[peer], self.rig.now() + DAY_SECONDS
        while not self.rig.stopping.wait(books.rng.uniform(0, 5)):
            if self.rig.now() < next_night:
                self.write(peer, "facts", books.some_slots(books.rng.randint(1, 20)))
            else:
                self.write(peer, "sync", books.some_slots(len(books.many) // 5) + self.spares.get(peer, []))
                next_night += DAY_SECONDS


def big_walks(rig: Rig, seconds: float) -> None:
    """Audits and forms of up to 50,000 parts, with certifiers and loops, beside writes, syncs and faults."""
    audit_among_faults(rig, seconds, Clients(rig))


def big_nights(rig: Rig, seconds: float) -> None:
    """As `big-walks`, but all members sync at the same times, some by 100,000 rows, and not between those."""
    audit_among_faults(rig, seconds, NightlyClients(rig))
    files = [file for node in rig.nodes for file in rig.machines.data(node).glob("peers/[wc]*/hashed/*")]
    rig.log("evidence", of="hash_index_files", count=len(files))


def audit_among_faults(rig: Rig, seconds: float, clients: Clients) -> None:
    rig.populate()
    rig.each(clients.load, MEMBERS)
    threads = [rig.spawn(clients.keep_writing, peer) for peer in MEMBERS]
    for kind in MIX:
        clients.ask(clients.question(rig.rng, kind), phase="warm")
    rig.start_load(pause=3, auditors=1)
    threads += [rig.spawn(clients.keep_asking, number) for number in range(2)] + [rig.spawn(clients.keep_circling)]
    time.sleep(5)
    plan = ["pause", "isolate", "reset", "kill", "link", "empty", "outage"]
    for how, node in rounds(rig, seconds, plan, start_load=False):
        for kind in ("audit", "upstream") * (how != "outage"):  # so that the fault meets large walks under way
            spec = clients.question(rig.rng, kind) | {"part": "large"}
            rig.before_fault.append(lambda spec=spec: clients.ask(spec))
        if how in ("kill", "pause"):
            down(rig, [node], how, 2)
        elif how == "empty":
            lose_disk(rig, node, how)
        elif how == "outage":
            clients.outage(around(rig, rig.peers[rig.rng.choice(CERTIFIERS)]["primary"], [0, 1]))
        else:
            network_fault(rig, how, node, 3)
        time.sleep(3)
    rig.stopping.set()
    rig.each(lambda thread: thread.join(), threads)
    dumps = [{"spec": {"kind": "dump", "peer": peer}, "copy": copy} for peer in MEMBERS for copy in rig.roles]
    earlier = rig.rng.sample(clients.completed, min(8, len(clients.completed)))
    rig.each(clients.insist, dumps + [{"spec": spec, "as_of": versions} for spec, versions in earlier], workers=2)


class BigWalksJudge(Judge):
    """Versions, time and blame are judged as for any query, and rows by big_oracle."""

    def judge_all(self, kinds: list[str], part: slice = slice(None)) -> None:  # noqa: B008
        if "write" in kinds:
            for peer in MEMBERS:
                self.timelines[peer].states = [State(peer)]
        super().judge_all(kinds + ["walk"] * ("query" in kinds), part)

    def walk(self, event: Event) -> None:
        http, body = event["http"], zlib.decompress(base64.b64decode(event["packed"])).decode()
        if http not in (200, None):
            self.refusal(event, (429, 503))
        records, verdict = catalogue.records(body) if http == 200 else ([], None)
        outcome = verdict["status"] if verdict else {200: "broken", 429: "busy", None: "no_reply"}.get(http, "refused")
        self.counts[f"big_{outcome}"] += 1
        for record in records:
            record.update({name: value["date"] for name, value in record.items() if isinstance(value, dict)})
        if records or verdict:
            with self.noting(event):
                for promise, how in self.faults_of(event, records, verdict or {}):
                    raise Broken(promise, f"{event['spec']}, {outcome}: {how}")
        missing = verdict["missing"] if verdict else []
        lost = [gap for gap in missing if self.lost_first_version(gap)]
        require(all(self.may_lose_first_version(event, gap["peer"]) for gap in lost), "P34 first_version", f"{lost}")
        require(event["phase"] != "final" or outcome in ("complete", "busy"), "P34 final", f"{outcome} {missing[:2]}")
        # As for any bulky answer, the deadline is the only bound on a failover.
        bulky = event | {"spec": event["spec"] | {"kind": "bulk"}}
        self.check_service(bulky, outcome, [gap for gap in missing if gap not in lost], set(MEMBERS))

    def states_of(self, event: Event, verdict: Event) -> dict[str, list[State]]:
        """A complete answer may rest on no peer that its verdict leaves out, so such a peer counts as empty."""
        spans, states = self.bounds(event, verdict.get("versions", {}))[2], {}
        for peer in MEMBERS:
            line = self.timelines[peer]
            first, last = spans.get(peer) or line.window(event["t0"], event["t1"])
            is_left_out = verdict.get("status") == "complete" and peer not in verdict["versions"]
            states[peer] = line.states[:1] if is_left_out else line.states[first : last + 1]
        return states

    def faults_of(self, event: Event, records: list[Record], verdict: Event) -> Iterable[big_oracle.Fault]:
        spec, origin, states = event["spec"], event["at"], self.states_of(event, verdict)
        kind, is_complete = spec["kind"], verdict.get("status") == "complete"
        rows = [big_oracle.key(record) if kind in FORMS else tuple(record.values()) for record in records]
        require(len(set(rows)) == len(rows), "P16 duplicate", f"{spec} repeats {len(rows) - len(set(rows))} rows")
        if verdict:
            require(is_complete != bool(verdict["missing"]), "P19 format", f"{verdict['status']} {verdict['missing']}")
            require(not is_complete or verdict["stats"]["rows"] == len(rows), "P28 rows", f"{verdict['stats']}")
        if verdict and kind in FORMS.keys() - {"quantities"}:
            findings = sum(record["Result"] == "finding" for record in records)
            require(not is_complete or verdict["findings"] == findings, "P72 findings", f"{findings} rows are findings")
        if kind == "dump":
            stored = states[origin][0].relations
            facts = ((name, key, *rest) for name in COLUMNS for key, rests in stored[name].items() for rest in rests)
            self.counts["big_copies_read"] += is_complete
            if is_complete:
                yield from differences("P1 lost_write", rows, ((*fact, *[0] * WIDEST)[: WIDEST + 1] for fact in facts))
            return
        walk = Walk(origin, big_oracle.roots(spec, states[origin]), states)
        if is_complete:
            self.tally_walk(event, verdict, walk)
            self.check_versions(spec, verdict, walk)
        if kind in FORMS:
            yield from (FORMS[kind] if is_complete else big_oracle.incomplete_form)(spec, walk, records)
        else:
            expected = {(len(walk.rows(kind)),)} if kind == "count" else walk.rows(kind)
            # Without versions there is no one count to compare with.
            false = set(rows) - expected if verdict or kind != "count" else set()
            require(not false, "P15 false_row", lambda: f"{spec} has {len(false)} false rows: {some(false)}")
            require(kind != "ordered" or rows == sorted(rows), "P25 order", f"{spec}")
            if is_complete:
                yield from differences("P12 partial", rows, expected)
        if verdict.get("missing") and not self.absent(event["node"], event["t0"], event["t1"]):
            self.check_named(event, verdict["missing"], records)

    def surely_called(self, event: Event, known: Any) -> set[str]:
        """A walk may not have got far by its deadline. But it has called the maker in each of its rows."""
        if event["type"] != "walk":
            return super().surely_called(event, known)
        return {record[name] for record in known for name in ("M", "Maker") if name in record}

    def check_versions(self, spec: Event, verdict: Event, walk: Walk) -> None:
        named, makers = verdict["versions"].keys(), {maker for _, maker in walk.parts}
        require(makers <= named, "P13 versions", f"{spec} lacks {some(makers - named)}")
        makers.add(spec.get("maker", walk.origin))
        strangers = named - makers - {walk.states[maker][0].certifier for maker in makers}
        require(not strangers, "P13 stranger", f"{spec} does not need {some(strangers)}")

    def tally_walk(self, event: Event, verdict: Event, walk: Walk) -> None:
        t0, t1, size = event["t0"], event["t1"], len(walk.parts)
        if event["spec"].get("part") == "looped":
            self.counts["big_rings"] += 1
            return
        self.counts.update(
            {f"big_{event['spec']['kind']}": 1},
            big_parts=size,
            over_5000=size >= 5000,
            over_40000=size >= 40_000,
            big_retried=verdict["stats"]["attempts"] > 1,
            big_repeated="as_of" in event,
            big_certified=not verdict["versions"].keys().isdisjoint(CERTIFIERS),
            big_raced=any(len(set(self.timelines[peer].window(t0, t1))) > 1 for peer in verdict["versions"]),
        )
