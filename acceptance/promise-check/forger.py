"""A hostile member's attacks on pulled walks. As an origin it forges visits, and as a site, the replies to them."""

import contextlib
import itertools
import queue
import time
from typing import Any

import member
import walks
from walks import ANSWERED, CALL, CALLED, KEPT, OFFER, REFUSED, Entry

AUDIT = walks.shape("source", "bff", "status", "bf")
DONE = CALLED | ANSWERED


class Forger:
    def __init__(self, traitor: Any) -> None:
        self.traitor, self.mal = traitor, traitor.mal

    def visit(self, node: int, shape: bytes, peer: str, parts: list[str], **terms: Any) -> list[bytes]:
        """Returns the frames that come back in a second."""
        mal, attempt = self.mal, self.traitor.attempt(**terms)
        for send_as in (walks.visit, walks.table_calls):
            mal.send(node, send_as(attempt, shape, mal.peer_ids[peer], parts))
        frames = [message.frame for message in mal.messages(1) if message.attempt == attempt.id]
        mal.send(node, attempt.frame(member.FINISH))
        return frames

    def answers(self, node: int, shape: bytes, peer: str, parts: list[str]) -> dict[str, bytes]:
        """What a lawful visit is told of each part."""
        for _ in range(5):
            entries = [entry for frame in self.visit(node, shape, peer, parts) for entry in walks.visited(frame)]
            if found := {entry.part: entry.answers for entry in entries if entry.flags & ANSWERED}:
                return found
        return {}

    def false_visits(self, victim: str, peer: str, hidden: str, reader: str, hosts: list[str]) -> dict[str, Any]:
        """Visits for private relations, for one that is exported only to `reader`, and for very many parts."""
        mal, node = self.mal, self.traitor.link(victim)
        replies = [
            frame for frame in self.visit(node, AUDIT, peer, ["a0"]) if frame[member.KIND_AT] == member.VISIT_REPLY
        ]
        understood = "a0" in self.answers(node, AUDIT, peer, ["a0"]) and any(map(walks.visited, replies))
        origins, got = [None, (mal.node_ids[hosts[0]], mal.peer_ids[reader]), (mal.node, mal.peer_ids[reader])], []
        for second, origin in itertools.product(("secret", "price"), origins):
            # If the reader has a copy on this member's node, then that node may ask in its name.
            if second == "secret" or not origin or mal.node not in map(mal.node_ids.get, hosts):
                frames = self.visit(node, walks.shape("source", "bff", second, "f"), peer, ["a0"], origin=origin)
                got += [[hidden + second] for frame in frames if hidden.encode() in frame]
        for frame in self.visit(node, walks.shape("bom", "bff_", "status", "bf"), peer, ["a0"]):
            got += [[f"{hidden}line {entry.part}"] for entry in walks.visited(frame) if entry.part != "a0"]
        for _ in range(4):
            self.visit(node, AUDIT, peer, [f"guess-{n}" for n in range(100_000)])
        return {"understood": understood, "got": got, "sent": 4}

    def false_replies(self, buyer: list[str], maker: list[str], version: int, seconds: float) -> dict[str, Any]:
        """Replies to the buyer's visits: truly for its own s0, and falsely for the maker's m0, which is inside it.

        The maker has an s0 just like it, and a good m2. Their answers are copied, so any second call can be forged.
        """
        mal, origin, makers_node = self.mal, self.traitor.link(buyer[0]), self.traitor.link(maker[0])
        makers_id, copied, told = mal.peer_ids[maker[1]], {}, {}
        lies = {"none": CALL | OFFER, "passed": DONE, "hidden": CALLED | OFFER, "kept": CALL | OFFER | KEPT}
        lies |= {"refused": CALL | OFFER | REFUSED, "tag": DONE}
        turns, give_up = itertools.cycle(lies), time.monotonic() + seconds
        self.traitor.visits = queue.Queue()
        with contextlib.suppress(queue.Empty):
            while (left := give_up - time.monotonic()) > 0:
                visit = walks.Visit(*self.traitor.visits.get(timeout=left))
                if visit.origin != (origin, mal.peer_ids[buyer[1]]):
                    continue
                if not copied.get(visit.shape):
                    copied[visit.shape] = self.answers(makers_node, visit.shape, maker[1], ["s0", "m2"])
                answers, lie = copied[visit.shape], next(turns)
                entries = [Entry(lies[lie], makers_id, "m0", answers["m2"]), Entry(DONE, mal.peer, "s0", answers["s0"])]
                mal.send(origin, visit.reply(mal.peer, version, entries, tag_error=int(lie == "tag")))
                told[f"{visit.attempt.query:016x}"] = lie
        return {"told": told, "sent": len(told)}
