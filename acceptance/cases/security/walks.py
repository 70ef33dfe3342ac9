"""Not a case: the bytes of a pulled walk's visits and of the replies to them (engine/wire/WalkEntry.java).

The member usually names an old wire version, so origins send it TableCalls. It sends both those and Visits.
"""

import hashlib
import random
from dataclasses import dataclass

from member import (
    NOTE_BYTES,
    REPORT,
    TABLE_CALLS,
    VISIT,
    VISIT_REPLY,
    Attempt,
    Message,
    Reader,
    blob,
    goal,
    load_note,
    long,
    row,
    skip_peer_work,
    varint,
)

CALL, OFFER, CALLED, ANSWERED, KEPT, REFUSED = (1 << bit for bit in range(6))
# The flags of an entry in a VisitReply (engine/wire/RecordEntry.java).
HAS_CALLS, HAS_ANSWERS, IS_REFUSED, HAS_FAILED, MAY_KEEP = (1 << bit for bit in range(5))
HAS_HELD, HAS_CONFIRMATIONS = 4, 2


@dataclass(frozen=True)
class Entry:
    flags: int
    peer: int
    part: str
    answers: bytes = b""

    def encode(self) -> bytes:
        subgoal = bytes([self.flags]) + varint(self.peer) + blob(row(self.part))
        return subgoal + (blob(self.answers) if self.flags & ANSWERED else b"")


def shape(relation: str, pattern: str, second: str, second_pattern: str) -> bytes:
    """Of `relation(Start, Part, Maker), second@Maker(…)`. The second call is given the part, if anything."""
    continuation = goal(second, second_pattern)[:-1] + b"\0" + varint(2) + varint(1) + bytes(second_pattern.count("b"))
    return goal(relation, pattern) + continuation


def visit(attempt: Attempt, its_shape: bytes, peer: int, parts: list[str], millis: int = 30_000) -> bytes:
    calls = b"".join(Entry(CALL | OFFER, peer, part).encode() for part in parts)
    head = varint(random.getrandbits(30)) + b"\0" + blob(attempt.terms) + bytes(3) + varint(millis)
    return attempt.frame(VISIT, head + blob(its_shape) + b"\0" + blob(calls) + bytes(2))


def table_calls(attempt: Attempt, its_shape: bytes, peer: int, parts: list[str], millis: int = 30_000) -> bytes:
    calls = b"".join(Entry(CALL | OFFER, peer, part).encode() for part in parts)
    head = long(random.getrandbits(48)) + blob(attempt.terms) + bytes(3) + varint(millis) + b"\0"
    return attempt.frame(TABLE_CALLS, head + blob(its_shape) + long(0) + long(0) + blob(calls))


def calls_of_records(r: Reader) -> list[Entry]:
    """`r` is at the start of a reply to a visit."""
    for _ in range(6):
        r.varint()
    r.list(lambda: skip_peer_work(r))
    r.list(lambda: (r.varint(), r.blob(), r.varint(), r.blob()))
    r.varint()
    entries, found = Reader(r.blob()), []
    while entries.more():
        _, _, record = entries.raw(1), entries.varint(), Reader(entries.blob())
        if record.more():
            record.blob()
        while record.more():
            found.append(Entry(CALL | OFFER, record.varint(), record.row()[0]))
    return found


def visited(frame: bytes) -> list[Entry]:
    """The entries of a report, or the calls in the reply to a visit, and none for any other frame."""
    message, found = Message(0, frame), []
    if message.kind == VISIT_REPLY:
        return calls_of_records(message.rest)
    if message.kind != REPORT:
        return []
    r = message.rest
    r.list(lambda: (r.varint(), r.long(), r.blob()))
    for _ in range(2):
        r.list(lambda: (r.varint(), r.blob()))
    r.list(lambda: (r.varint(), r.varint(), r.varint()))
    r.list(r.varint)
    for _, _, entries in r.list(lambda: (r.long(), r.long(), Reader(r.blob()))):
        while entries.more():
            flags = entries.raw(1)[0]
            found.append(Entry(flags, entries.varint(), entries.row()[0], entries.blob() if flags & ANSWERED else b""))
    return found


class Visit:
    """One that has come from an origin."""

    def __init__(self, node: int, frame: bytes) -> None:
        r = Reader(frame)
        query, attempt, _ = r.long(), r.long(), r.raw(NOTE_BYTES + 1)
        self.node, self.id, self.attempt = node, r.long(), Attempt(query, attempt, r.blob())
        for _ in range(5):
            r.varint()
        self.shape, self.inbox, self.tag = r.blob(), r.long(), r.long()
        route = Reader(self.attempt.terms[8:])
        # Only an attempt's first frame to a node has its terms.
        self.origin = (route.varint(), route.varint()) if route.more() else None

    def reply(self, peer: int, version: int, entries: list[Entry], tag_error: int = 0) -> bytes:
        """A site's first and only report, which consumes this visit."""
        assert self.origin
        r = Reader(self.shape)
        walk = blob(r.blob()) + blob(r.blob()) + r.raw(1)
        address = b"".join(map(varint, self.origin)) + long(self.inbox) + b"\0\x0c" + self.shape[r.at :] + walk
        said = hashlib.sha256(address).digest()[:8] + long(self.tag ^ tag_error)
        said += blob(b"".join(entry.encode() for entry in entries))
        consumed = varint(1) + long(self.node << 48 | self.id & (1 << 48) - 1)
        work = varint(1) + varint(peer) + varint(version) + bytes(4)
        body = long(random.getrandbits(40)) + bytes(4) + consumed + bytes(2) + work + bytes(9) + varint(1) + said
        return self.attempt.frame(REPORT, body, load_note())


def record(answers: bytes, *calls: tuple[int, str]) -> bytes:
    return blob(answers) + b"".join(varint(peer) + blob(row(part)) for peer, part in calls)


def peer_work(versions: dict[int, int]) -> bytes:
    work = (varint(peer) + varint(version) + varint(1) + bytes(3) for peer, version in versions.items())
    return varint(len(versions)) + b"".join(work)


def confirmation(records: list[tuple[str, bytes]], examined: int, versions: dict[int, int]) -> bytes:
    """Says that the first held records are these, by their parts, and that the others have changed."""
    tokens = b"".join(hashlib.sha256(row(part) + its_record).digest()[:16] for part, its_record in records)
    others = ((1 << examined) - (1 << len(records))).to_bytes(examined // 8 + 1, "little").rstrip(b"\0")
    return varint(1000) + varint(examined) + blob(others) + hashlib.sha256(tokens).digest()[:16] + peer_work(versions)


class StatelessVisit:
    """One that has come from an origin which knows that the member takes them (engine/wire/Visit.java)."""

    def __init__(self, frame: bytes) -> None:
        r = Reader(frame)
        query, attempt, _ = r.long(), r.long(), r.raw(NOTE_BYTES + 1)
        self.id, flags, self.attempt = r.varint(), r.varint(), Attempt(query, attempt, r.blob())
        for _ in range(4):
            r.varint()
        self.shape = r.blob()
        r.list(lambda: (r.varint(), r.varint()))
        self.has_calls = bool(r.blob())
        r.list(lambda: (r.varint(), r.varint(), r.long()))
        self.held = len(Reader(r.blob()).blob()) // 2 if flags & HAS_HELD else 0
        route = Reader(self.attempt.terms[8:])
        self.origin = (route.varint(), route.varint())

    def reply(self, versions: dict[int, int], entries: list[tuple[int, bytes]], confirmed: bytes = b"") -> bytes:
        """Each entry is its flags and its record, and is for the place after the last one's."""
        records = b"".join(bytes([flags, 0]) + blob(its_record) for flags, its_record in entries)
        head = varint(self.id) + varint(HAS_CONFIRMATIONS if confirmed else 0) + bytes(3) + varint(1000)
        body = head + peer_work(versions) + bytes(2) + blob(records) + confirmed
        return self.attempt.frame(VISIT_REPLY, body, load_note())
