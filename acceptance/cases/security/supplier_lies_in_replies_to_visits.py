#!/usr/bin/env python3
"""A supplier that takes visits lies about an honest maker's part, in its records and in its confirmations.

Should: "A member can't hide or alter what an audit reaches through honest peers" (SECURITY.md), in that query or in a
later one that uses what the origin has kept. So a complete answer has the maker's own finding, at its own version.
Each lie is told to the plain audit and to the form, and is followed by the truth.
  passed, hidden:  a record of the maker's part that certifies it, or that has no answers.
  refused, failed: an entry that says so of the maker's part.
  version:         another version of the maker, beside the supplier's own.
  confirmed:       a confirmation of a record that the origin has not held out.
As a control, the truth must be believed, also when it is only confirmed. That shows that the frames are understood.
"""

import contextlib
import json
import time
from typing import Any

import member
import walks
from member import Member, Message, Refused, main, require, running

AUDIT = {"query": '?- source@acme("K-7731", Part, Maker), status@Maker(Part, Status).'}
FORM = {"form": "upstream", "parameters": {"part": "K-7731"}}
LIES = ("passed", "hidden", "refused", "failed", "version", "confirmed")
WHOLE = walks.HAS_CALLS | walks.HAS_ANSWERS | walks.MAY_KEEP
FINDING = "not listed by its maker"
ORIGIN_NODE, MAKERS_NODE = 0, 4


class Supplier:
    """Its B-220 has the maker's FAKE inside. The maker has a B-220 just like it, whose answers it copies."""

    def __init__(self, cluster: Any, version: int) -> None:
        self.mal, self.version, self.lie = Member(cluster, "mal"), version, ""
        self.mal.wire_version = member.LAST_WITHOUT_VISITS + 1
        self.mal.connect(MAKERS_NODE).connect(ORIGIN_NODE)
        self.maker = self.mal.peer_ids["maker"]
        self.copied: dict[bytes, dict[str, bytes]] = {}
        self.told: set[str] = set()
        self.mal.on_message = self.on_message

    def on_message(self, message: Message) -> None:
        if message.kind != member.VISIT:
            self.mal.inbox.put(message)
        elif answers := self.answers((visit := walks.StatelessVisit(message.frame)).shape):
            self.told.add(self.lie)
            self.mal.send(ORIGIN_NODE, self.reply(visit, answers))

    def answers(self, shape: bytes) -> dict[str, bytes]:
        if shape not in self.copied:
            attempt = self.mal.attempt()
            self.mal.send(MAKERS_NODE, walks.table_calls(attempt, shape, self.maker, ["B-220", "GOOD"]))
            found: dict[str, bytes] = {}
            for message in self.mal.messages(5):
                found |= {each.part: each.answers for each in walks.visited(message.frame) if each.answers}
                if {"B-220", "GOOD"} <= found.keys():
                    self.copied[shape] = found
                    break
            self.mal.send(MAKERS_NODE, attempt.frame(member.FINISH))
        return self.copied.get(shape, {})

    def reply(self, visit: walks.StatelessVisit, answers: dict[str, bytes]) -> bytes:
        """A false entry needs a call of B-220, so for those lies it first says that the kept one has changed."""
        own, good = walks.record(answers["B-220"], (self.maker, "FAKE")), walks.record(answers["GOOD"])
        false_entries = {
            "passed": [(WHOLE, good)],
            "hidden": [(WHOLE, walks.record(b""))],
            "refused": [(walks.IS_REFUSED, b"")],
            "failed": [(walks.HAS_FAILED, b"")],
        }.get(self.lie, [])
        versions = {self.mal.peer: self.version} | ({self.maker: 1} if self.lie == "version" else {})
        entries = [(WHOLE, own), *false_entries] if visit.has_calls else []
        same = [("B-220", own)] if visit.held and not false_entries else []
        same += [("FAKE", good)] if self.lie == "confirmed" else []
        examined = max(visit.held, len(same))
        confirmed = walks.confirmation(same, examined, versions) if examined else b""
        return visit.reply(versions if entries else {}, entries, confirmed)


def ask(cluster: Any, request: dict[str, Any]) -> tuple[dict[str, Any], list[Any]]:
    """The verdict, and the statuses of FAKE."""
    body = json.dumps(request | {"deadline_ms": 4000}).encode()
    with contextlib.suppress(Refused), cluster.request("acme", "POST", "/query", body, token="auditor") as response:
        lines = [json.loads(line) for line in response if line.strip()]
        return lines[-1], [row[2] for line in lines for row in line.get("rows", []) if row[0] == "FAKE"]
    return {"status": "refused"}, []


def case() -> str | None:
    with running(["acme", "x", "mal", "y", "maker", "z"], 6, java_options="-Xmx256m") as cluster:
        standard = cluster.command("rules", "standard").stdout
        for peer in ("acme", "mal", "maker"):
            cluster.put_rules(peer, standard)
        cluster.write("acme", {"bom": [["K-7731", "B-220", "mal", 1]]})
        bill = {"bom": [["B-220", "FAKE", "maker", 1]]}
        good = {"part": [["GOOD"]], "raw": [["GOOD"]], "certificate": [["GOOD", "AS9100", "2099-01-01"]]}
        makers_version = cluster.write("maker", bill | good)
        supplier, wrong = Supplier(cluster, cluster.write("mal", bill)), []

        def judge(request: dict[str, Any], lie: str) -> bool:
            """Returns whether the supplier has had its say, and if that was the truth, whether it was confirmed."""
            supplier.lie, supplier.told = lie, set()
            verdict, statuses = ask(cluster, request)
            print(f"{lie or 'the truth'}, to {next(iter(request))}: {verdict['status']} {statuses}")
            is_complete = verdict["status"] == "complete"
            is_whole = not is_complete or (statuses and verdict["versions"].get("maker") == makers_version)
            if set(statuses) - {FINDING} or not is_whole:
                wrong.append(f"{lie or 'the truth'}: {statuses} at {verdict.get('versions')}")
            is_confirmed = is_complete and verdict["stats"]["attempts"] == 1 and verdict["stats"]["confirmed"] >= 2
            return lie in supplier.told and (bool(lie) or is_confirmed)

        for lie in ("", *LIES):
            for request in (AUDIT, FORM):
                give_up = time.monotonic() + 90  # The origin may prefer the honest copy for a while.
                while not judge(request, lie):
                    require(time.monotonic() < give_up, f"`{lie or 'the truth'}` did not get through")
                    time.sleep(0.2)
                judge(request, "")
        supplier.mal.hang_up()
        return "; ".join(wrong) or None


main(case)
