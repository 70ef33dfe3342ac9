"""Not a case: a member that speaks the replication lane (replication/ReplicationFrame.java)."""

import os
import random
import struct
import time

from member import *

(KNOCK, MEET, WELCOME, FETCH, ENTRIES, PIECE, INSTALL, CONFIRM, OPEN, OPENED, LEAVE, CONFLICT, SHOW, SHOWN, _, _,
 READERS, KEPT, ADOPT, ADOPTED) = range(1, 21)
EPOCH = 77


def position(version, epoch=EPOCH):
    return varint(version) + varint(epoch if version else 0)


def summary(end, serving=True, mac=0, adopted=0, known=position(0), lacks=False, standing="WRITTEN", ends=b"\0"):
    return bytes([serving]) + end + long(mac) + varint(adopted) + ends + known + bytes([lacks]) + blob(standing) + long(0)


def entry(version, payload, epoch=EPOCH):
    return varint(version) + varint(epoch) + blob(payload) + long(0)


def text_event(index, values, version, added=True):
    lead = bytearray(values[0].encode())
    slot, lead[-1] = lead[-1] & 15, lead[-1] & 0xF0
    return struct.pack(">I", index) + varint(len(lead) + 1) + lead + bytes([slot]) + row(*values[1:]) + long(version << 1 | added)


def record(key, value=None):
    return b"\0" + blob(key) + (b"" if value is None else blob(value))


def first_piece(last, rules, ids=(1,), more=b""):
    progress = varint(last) + varint(0) + varint(1) + varint(1) + varint(0) + long(0)
    schema = blob(rules) + varint(max(ids) + 1) + b"".join(map(varint, ids))
    return blob(progress) + record(b"\0\0\0\0e" + long(1), long(EPOCH)) + more + record(b"\0\0\0\0s" + long(1), schema)


class Partner(Member):
    def __init__(self, cluster, peer, copy="primary"):
        super().__init__(cluster, peer, copy)
        self.name, self.other = peer, self.node_ids[cluster.peers[peer]["replica" if copy == "primary" else "primary"]]
        lines = [line.split() for line in (self.folder / "directory.txt").read_text().splitlines()]
        self.key = next(w[6] for w in lines if w[0] == "node" and int(w[1]) == self.node)
        self.placed = {w[2]: int(w[6]) for w in lines if w[0] == "peer"}
        self.id = EPOCH
        time.sleep(0.5)
        self.connect(self.other, "REPLICATION")

    def on_frame(self, node, frame):
        r = Reader(frame)
        self.inbox.put((r.blob().decode(), r.long(), r.raw(1)[0], r))

    def say(self, kind, body=b""):
        self.send(self.other, blob(self.name) + long(self.id) + bytes([kind]) + body)

    def hear(self, *kinds, seconds=60):
        for peer, meeting, kind, rest in self.messages(seconds):
            if peer == self.name and kind in kinds:
                return kind, meeting, rest
            if peer == self.name and kind == LEAVE and meeting == self.id:
                raise NotSetUp(f"the node left: {rest.data[rest.at + 2:][:300]}")
        raise NotSetUp(f"no frame of {kinds} came")

    def introduction(self):
        return varint(self.placed[self.name]) + blob(self.key) + varint(0) + position(0) + position(0) + varint(0)

    def meet(self, last=0):
        self.say(MEET, summary(position(last)) + self.introduction())
        self.hear(WELCOME)

    def install(self, last, pieces):
        """Fills the replica with a checkpoint, and has it serve."""
        self.meet(last)
        for number, piece in enumerate(pieces):
            self.say(PIECE, varint(number) + blob(piece))
            self.hear(CONFIRM)
        self.say(INSTALL, varint(number + 1))
        self.hear(CONFIRM)
        self.serve(last)

    def serve(self, last):
        self.say(OPEN, position(last))
        self.hear(OPENED)
        self.say(SHOW, varint(last))
        self.hear(SHOWN)


def log_of(cluster, node):
    return (cluster.node_folder(node) / "node.log").read_text(errors="replace")
