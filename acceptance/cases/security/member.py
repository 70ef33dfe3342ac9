"""Not a case: what the cases share. `Member` takes the place of one member's node, with that node's own key,
and speaks the query lane's frames (engine/wire/Codec.java, BatchWriter.java) to the other nodes."""

import contextlib
import datetime
import hashlib
import os
import queue
import random
import socket
import ssl
import struct
import sys
import threading
import time
import traceback
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import frames  # noqa: E402
from cluster import Refused, alive, running  # noqa: E402,F401

HELLO, REFUSAL, DIRECTORY, SERIAL, OFFER, ACCEPT, PING, PONG, READING, DATA = range(10)
WORK, RELEASE, REPORT, FAULT, CHECK, FINISH, POLL, SERVING, BUNDLE, PINS = range(1, 11)
WALK = 12
NOTE_BYTES = 12  # After the ids of the query and the attempt.
KIND_AT = 16 + NOTE_BYTES
FINISH_ATTEMPT, TABLE_CALLS, VISIT, VISIT_REPLY = 15, 22, 60, 61
LAST_WITHOUT_VISITS = 18  # The wire version that the member names, so that a walk's calls come to it as TableCalls.
RENEW, LEASE_DUE = 20, 10  # An origin's reply to a fault with that cause.
WITNESS_FRAMES = range(50, 54)  # They belong to no query.
HAS_LOSSES, HAS_TWO_REPLICAS, IS_NARROWED, HAS_TIME = 1, 2, 4, 8  # The flags of a peer's work in a report.
# What each frame that an attack sends is called in Java: Frame.Kind, and the classes of Message.
KINDS = {DIRECTORY: "DIRECTORY", SERIAL: "SERIAL", DATA: "DATA"}
MESSAGES = {WORK: "Work", RELEASE: "Release", REPORT: "Report", FAULT: "Fault", CHECK: "Check", FINISH: "Finish", FINISH_ATTEMPT: "Finish", POLL: "Poll",
            SERVING: "Serving", BUNDLE: "Bundle", PINS: "VersionPins", WALK: "Mapping", RENEW: "Renew",
            TABLE_CALLS: "TableCalls", VISIT: "Visit", VISIT_REPLY: "VisitReply"}
CALL, FORWARD, OFFER_AND_FORWARD = 0, 1, 3
BOUND, IGNORED = 0xFF, 0xFD
MASK = (1 << 64) - 1
TERMS_BY_ATTEMPT = {}
UNREADABLE: list[str] = []


class NotSetUp(Exception):
    """The case could not reach the point at which it judges."""


def main(case):
    """`case` returns the bug's description, or None."""
    try:
        finding = case()
        if not finding:
            require_understood()
    except Exception as failure:
        traceback.print_exc()
        print(f"COULD NOT SET UP: {failure}")
        sys.exit(2)
    print(f"BUG: {finding}" if finding else "OK: the bug did not show")
    sys.exit(1 if finding else 0)


def require(condition, what):
    if not condition:
        raise NotSetUp(what)


def require_understood():
    """An attack that was withstood shows nothing unless the server can decode each frame that it sent,
    and the member each frame that came back."""
    require(not UNREADABLE, f"the member can't read the node's frames: {UNREADABLE}")
    problems = frames.problems()
    require(not problems, f"the member's frames are not understood: {problems}")


def outcome(cluster, peer, text, **options):
    """What an honest client gets, in a word or two."""
    try:
        answer = cluster.query(peer, text, **options)
        return answer.status if answer.status != "incomplete" else "incomplete: " + answer.missing[0]["reason"]
    except Refused as refusal:
        return f"HTTP {refusal.status}"
    except OSError as failure:
        return type(failure).__name__


def varint(n):
    n &= MASK
    out = bytearray()
    while n >= 0x80:
        out.append(n & 0x7F | 0x80)
        n >>= 7
    return bytes(out) + bytes([n])


def long(n):
    return struct.pack(">Q", n & MASK)


def blob(data):
    data = data.encode() if isinstance(data, str) else data
    return varint(len(data)) + data


def row(*values):
    return b"".join(varint(len(v.encode()) + 1) + v.encode() if isinstance(v, str) else b"\0" + varint(v << 1 ^ v >> 63) for v in values)


def date(day):
    days = bytearray(varint(2 * (day - datetime.date(1970, 1, 1)).days))
    days[-1] |= 0x80
    return b"\0\x80" + bytes(days) + b"\0"


def pack(*values):
    """Rows as one text, as a dossier holds them. Their texts must be short."""
    def packed(value):
        if isinstance(value, str):
            return chr(len(value.encode()) + 1) + value
        return f"\0d{(value - datetime.date(1970, 1, 1)).days};" if isinstance(value, datetime.date) else f"\0n{value};"

    return "".join(map(packed, values))


def today():
    return date(datetime.datetime.now(datetime.timezone.utc).date())


def tag(n):
    return varint((n & 0xFFFFFFFF) + 1) + struct.pack(">I", n >> 32 & 0xFFFFFFFF)


def load_note():
    """With a clock that stood still, a member's frames would seem ever later, and the origin would answer 429."""
    return (bytes(4) + (int(1000 * time.monotonic()) & 0xFFFF).to_bytes(2)).ljust(NOTE_BYTES, b"\0")


def padded_pins(size):
    """So many bytes of pins, all for the first peer. The last one, which counts, asks for its latest version."""
    longest = b"\0\3" + 2 * varint(1 << 62)
    return varint(size // len(longest) + 1) + longest * (size // len(longest)) + bytes(2)


def goal(relation, pattern, evidence=0):
    """`pattern` is like "bff"."""
    places = iter(range(128))
    return blob(relation) + blob(bytes(BOUND if c == "b" else IGNORED if c == "_" else next(places) for c in pattern)) + bytes([evidence])


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def more(self):
        return self.at < len(self.data)

    def raw(self, n):
        self.at += n
        return self.data[self.at - n:self.at]

    def varint(self):
        n = shift = 0
        while True:
            byte = self.raw(1)[0]
            n |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return n

    def long(self):
        return int.from_bytes(self.raw(8))

    def blob(self):
        return self.raw(self.varint())

    def list(self, item):
        return [item() for _ in range(self.varint())]

    def value(self):
        if first := self.varint():
            return self.raw(first - 1).decode(errors="replace")
        n = self.varint()
        return n >> 1 ^ -(n & 1)

    def row(self):
        inner, values = Reader(self.blob()), []
        while inner.more():
            values.append(inner.value())
        return tuple(values)


def entries(batch):
    """A batch's entries, as (kind, …)."""
    r, headers, site, last, digest = Reader(batch), [], 0, 0, 0

    def read_tag():
        nonlocal last
        if low := r.varint():
            last = int.from_bytes(r.raw(4)) << 32 | low - 1
        return last

    def header(number):
        if number == len(headers):
            kind, its_goal, address = r.varint(), r.blob(), r.blob()
            headers.append((kind, its_goal, address or headers[-1][2]))
        return headers[number]

    while r.more():
        subject, kind = divmod(r.varint(), 8)
        if kind == 0:
            yield "call", header(subject), r.varint(), r.varint(), read_tag(), r.row()
        elif kind == 1:
            yield "answer", site + subject, read_tag(), r.row()
        elif kind == 2:
            yield "edge", site + subject, read_tag(), read_tag()
        elif kind == 3:
            yield "complete", site + subject, read_tag()
        elif kind == 4 and subject == 0:
            site = r.long()
        elif kind == 4 and subject == 1:
            yield "request", r.long(), r.varint(), r.varint(), r.varint(), r.list(r.long)
        elif kind == 4 and subject == 7:
            yield "billed", r.varint(), r.varint(), r.row()
        elif kind == 4:
            yield "reply", r.long(), r.varint(), r.long(), r.varint(), r.list(lambda: [r.varint() for _ in range(5)])
        elif kind == 5:
            its_header, its_tag, path = header(subject), read_tag(), Reader(r.blob())
            period, _, proof = path.varint(), path.raw(16), path.long()
            yield "hint", its_header, its_tag, path.list(lambda: (path.varint(), path.long())), period, proof
        elif kind == 6:
            yield "start", header(subject), read_tag(), (r.varint(), r.long()), r.long()
        else:
            its_tag, digest = read_tag(), r.long() if r.varint() else digest
            yield "continued", site + subject, its_tag, r.row(), digest


def all_done(asker, level):
    """A batch that replies to an inquiry: nothing is left to do, and nothing was sent."""
    return varint(2 * 8 + 4) + long(asker) + varint(level) + long(1) + b"\1\0"


def continued(inbox, its_tag, digest, answer):
    """A batch of one answer that has been through a continuation."""
    site = inbox >> 20 << 20
    return varint(4) + long(site) + varint((inbox - site) * 8 + 7) + tag(its_tag) + b"\1" + long(digest) + blob(answer)


def visit_as_batch(terms, visit, peer_names):
    """`visit` is a reader at the visit's shape."""
    route, shape, inbox, its_tag, calls = Reader(terms[8:]), Reader(visit.blob()), visit.long(), visit.long(), Reader(visit.blob())
    its_goal = blob(shape.blob()) + blob(shape.blob()) + shape.raw(1)
    address = varint(route.varint()) + varint(route.varint()) + long(inbox) + b"\0\x0c" + shape.data[shape.at:] + its_goal
    batch, header = b"", bytes([OFFER_AND_FORWARD]) + blob(its_goal) + blob(address)
    while calls.more():
        _, callee, binding = calls.raw(1), calls.varint(), calls.blob()
        batch += b"\0" + header + b"\0" + varint(callee) + tag(its_tag) + blob(binding + row(peer_names[callee]))
        header = b""
    return batch


def skip_peer_work(r: Reader) -> None:
    *_, flags = (r.varint() for _ in range(6))
    require(flags <= HAS_LOSSES | HAS_TWO_REPLICAS | IS_NARROWED | HAS_TIME, f"a report has unknown flags: {flags}")
    for flag in (HAS_LOSSES, HAS_LOSSES, HAS_TWO_REPLICAS, HAS_TIME):  # One for each number that may follow.
        if flags & flag:
            r.varint()


class Message:
    """One frame that has come. `batch` is that of a Work or a Report. TableCalls are given as the Work that would make the same calls."""

    def __init__(self, node, frame, peer_names=None):
        r = Reader(frame)
        self.node, self.frame, self.query, self.attempt = node, frame, r.long(), r.long()
        r.raw(NOTE_BYTES)
        self.kind, self.batch, self.failures, self.rest = r.raw(1)[0], b"", [], r
        if self.kind == WORK:
            self.id, self.terms = r.long(), self.read_terms(r)
            [r.varint() for _ in range(4)]
            self.batch = r.blob()
        elif self.kind == TABLE_CALLS:
            self.kind, self.id, self.terms = WORK, r.long(), self.read_terms(r)
            [r.varint() for _ in range(5)]
            self.batch = visit_as_batch(self.terms, r, peer_names)
        elif self.kind == REPORT:
            self.site, self.sequence = r.long(), r.varint()
            [r.varint() for _ in range(3)]
            r.list(r.long)
            r.list(lambda: [r.varint() for _ in range(4)])
            self.waiting = r.list(r.varint)
            r.list(lambda: skip_peer_work(r))
            self.failures = r.list(lambda: (r.varint(), r.blob().decode(), r.varint(), r.blob().decode()))
            r.varint(), r.varint()
            self.batch = r.blob()

    def read_terms(self, r):
        """They are left out for a node that has had them."""
        return TERMS_BY_ATTEMPT.setdefault(self.attempt, r.blob())

    def answers(self):
        return [entry[3] for entry in entries(self.batch) if entry[0] in ("answer", "continued")]


@dataclass
class Attempt:
    query: int
    id: int
    terms: bytes

    def frame(self, kind, body=b"", note=bytes(NOTE_BYTES)):
        return long(self.query) + long(self.id) + note + bytes([kind]) + body

    def work(self, batch, millis=30_000, hops=0):
        return self.frame(WORK, long(random.getrandbits(48)) + blob(self.terms) + varint(hops) + bytes(2) + varint(millis) + blob(batch))


class HungUp(NotSetUp):
    pass


class Member:
    """Kills the node of `peer`'s primary, and takes its place."""

    def __init__(self, cluster, peer, copy="primary"):
        name = cluster.peers[peer][copy]
        self.folder, self.inbox, self.links = cluster.node_folder(name), queue.Queue(), {}
        self.on_message, self.is_gone, self.lanes = self.inbox.put, False, {}
        self.wire_version = LAST_WITHOUT_VISITS  # The most that it names on the next link.
        self.renewals = 0  # It renews the lease of every site that asks, since an attacker would.
        lines = [line.split() for line in (self.folder / "directory.txt").read_text().splitlines()]
        self.serial = next(int(words[1]) for words in lines if words[0] == "serial")
        self.ports = {int(words[1]): (words[3], int(words[4])) for words in lines if words[0] == "node"}
        self.node_ids = {words[2]: int(words[1]) for words in lines if words[0] == "node"}
        self.peer_ids = {words[2]: int(words[1]) for words in lines if words[0] == "peer"}
        self.node, self.peer = self.node_ids[name], self.peer_ids[peer]
        with contextlib.suppress(OSError):
            pid = cluster.pid(name)
            cluster.signal(name)
            while alive(pid):
                time.sleep(0.05)

    def dial(self, node):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(self.folder / "node.pem", self.folder / "node.key")
        link = context.wrap_socket(socket.create_connection(self.ports[node], timeout=20))
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return link

    def connect(self, node, lane="QUERY"):
        """A node drops its new connections too when it finds the killed process's one dead. So this dials again, as a real node does."""
        for _ in range(3):
            with contextlib.suppress(HungUp):
                return self.connect_once(node, lane)
            time.sleep(0.2)
        return self.connect_once(node, lane)

    def connect_once(self, node, lane="QUERY"):
        link = self.dial(node)

        def read(length):
            data = b""
            while len(data) < length:
                if not (more := link.recv(length - len(data))):
                    raise HungUp("the node hung up")
                data += more
            return data

        def receive():
            head = int.from_bytes(read(4))
            return head >> 28, read(head & 0xFFFFFFF)

        def send(kind, payload=b""):
            link.sendall(struct.pack(">I", kind << 28 | len(payload)) + payload)

        newest = Reader(receive()[1]).varint()
        send(HELLO, varint(min(newest, self.wire_version) if lane == "QUERY" else newest) + blob(lane) + long(self.serial))
        if self.node > node:
            send(OFFER, os.urandom(8) + long(0))
            kind, why = receive()
            require(kind == ACCEPT, f"the link was not accepted: {why}")
        else:
            require(receive()[0] == OFFER, "no offer came")
            send(ACCEPT)
        self.links[node], self.lanes[node] = queue.Queue(), lane
        threading.Thread(target=self._pump, args=(node, link, self.links[node]), daemon=True).start()
        return self

    def _pump(self, node, link, outgoing):
        """One thread reads and writes, since a TLS socket is not for two."""
        unread, unsent = bytearray(), memoryview(b"")
        link.setblocking(False)
        with contextlib.suppress(OSError), link:
            while not self.is_gone:
                idle = True
                if not unsent and not outgoing.empty():
                    unsent = memoryview(b"".join(outgoing.get() for _ in range(min(outgoing.qsize(), 256))))
                with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    while unsent:
                        unsent, idle = unsent[link.send(unsent[:16384]):], False
                with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    if not (more := link.recv(1 << 16)):
                        return
                    unread, idle = unread + more, False
                while len(unread) >= 4 and len(unread) >= 4 + (length := int.from_bytes(unread[:4]) & 0xFFFFFFF):
                    kind, payload = unread[0] >> 4, bytes(unread[4:4 + length])
                    del unread[:4 + length]
                    if kind == PING:
                        outgoing.put(struct.pack(">I", PONG << 28))
                    elif kind == DATA:
                        self.on_frame(node, payload)
                if idle:
                    time.sleep(0.001)

    def on_frame(self, node, frame):
        try:
            message = Message(node, frame, {number: name for name, number in self.peer_ids.items()})
        except Exception as failure:
            UNREADABLE.append(repr(failure))
            raise
        if message.kind in WITNESS_FRAMES:
            return
        if message.kind == FAULT and frame[KIND_AT + 1] == LEASE_DUE:
            self.renewals += 1
            self.send(node, frame[:16] + bytes(NOTE_BYTES) + bytes([RENEW]))
        self.on_message(message)

    def hang_up(self):
        self.is_gone = True

    def send(self, node, frame, kind=DATA, spoilt_from=None):
        """If the frame is malformed on purpose, `spoilt_from` is one of the same layout that is not."""
        lane, sound = self.lanes[node], spoilt_from or frame
        frames.keep(lane, KINDS[kind], kind, MESSAGES[sound[KIND_AT]] if (lane, kind) == ("QUERY", DATA) else "", sound)
        self.links[node].put(struct.pack(">I", kind << 28 | len(frame)) + frame)

    def messages(self, seconds):
        end = time.monotonic() + seconds
        with contextlib.suppress(queue.Empty):
            while True:
                yield self.inbox.get(timeout=max(0, end - time.monotonic()))

    def attempt(self, origin=None, token="auditor", query=None, route=bytes(4), pins=b"\0", may_relay=False):
        """`origin` is a (node, peer), by default this member's own."""
        node, peer = origin or (self.node, self.peer)
        query = random.getrandbits(63) if query is None else query
        terms = os.urandom(8) + varint(node) + varint(peer) + route + blob(token) + varint(30_000) + today() + bytes([0 if may_relay else 2]) + pins
        return Attempt(query, int.from_bytes(hashlib.sha256(long(query) + blob(terms)).digest()[:8]), terms)

    def address(self, inbox=0):
        return varint(self.node) + varint(self.peer) + long(inbox) + bytes(2)

    def call(self, callee, its_goal, *bindings, header=0):
        """Part of a batch, in which this member calls `callee` in its own name. `header` counts the parts before it."""
        batch = bytearray()
        for number, binding in enumerate(bindings or [()]):
            batch += varint(8 * header) + (b"" if number else bytes([CALL]) + blob(its_goal) + blob(self.address()))
            batch += varint(self.peer) + varint(self.peer_ids[callee]) + tag(2 * number) + blob(row(*binding))
        return bytes(batch)

    def ask(self, node, attempt, batch, seconds=2, **options):
        """The answers and failures that reach this member in so many seconds."""
        self.send(node, attempt.work(batch, **options))
        got = [message for message in self.messages(seconds) if message.attempt == attempt.id]
        return sorted(a for message in got for a in message.answers()), [f for message in got for f in message.failures]
