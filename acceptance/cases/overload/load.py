"""What the overload cases share: one-core nodes, a small supply tree, and an open-loop client. Not a case itself.

It needs Linux and three cores of the process's own affinity mask: the nodes get the first two, and the client the last.
The client never counts its own stalls. A request's clock starts when its bytes have been sent, and a reply is dated at
the last moment when the client knew that it had not yet come.
"""

import collections
import contextlib
import itertools
import json
import os
import random
import resource
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Cluster, Refused, default_launcher, free_ports

RULES = """
.decl bom(assembly: text, part: text, supplier: text).
.decl certificate(part: text).
.decl n(x: int).
.export source, uncertified, pairs, n.
source(P, C, S) :- bom(P, C, S).
source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
.mode uncertified(+).
uncertified(P) :- not certificate(P).
.mode pairs(+, +, ?).
pairs(Size, Salt, A) :- n(A), A < Size, n(B), A + B + Salt < 0.
"""
NUMBERS = 20_000
salts = itertools.count(1)


class SetUp(Exception):
    """The case could not be set up."""


@dataclass
class Ask:
    """One request. `at` is when to send it, in seconds from the start of its run."""

    at: float
    peer: str
    text: str
    deadline: float = 10
    token: str = "auditor"
    copy: str = "primary"
    sent: float = None
    began: float = None  # seconds until the response's head
    seconds: float = None
    status: int = None
    verdict: dict = None
    head: bytes = b""
    tail: bytes = b""
    left: int = None

    @property
    def fate(self):
        if self.status == 429:
            return "refused" if self.seconds <= 1 else "late 429"
        if not self.verdict:
            return "no verdict" if self.status in (None, 200) else f"HTTP {self.status}"
        return "complete" if self.verdict["status"] == "complete" else self.verdict["missing"][0]["reason"]

    @property
    def overdue(self):
        return self.seconds > self.deadline + 1

    @property
    def missed(self):
        """Admitted, since it was not refused in its first second, and then not answered in time."""
        return self.fate != "refused" and (self.fate != "complete" or self.overdue)

    def __str__(self):
        detail = f" ({self.verdict['missing'][0]['detail']})" if self.verdict and self.verdict["missing"] else ""
        return f"{self.fate} after {self.seconds:.2f} s{detail}"


class Tally:
    def __init__(self, name, asks):
        self.asks = asks
        self.count = collections.Counter(ask.fate for ask in asks)
        self.overdue = sum(ask.overdue for ask in asks)
        self.missed = sum(ask.missed for ask in asks)
        self.admitted = len(asks) - self.count["refused"]
        self.complete = self.admitted - self.missed
        done = [ask.sent + ask.seconds for ask in asks if ask.fate == "complete"]
        self.goodput = self.complete / (max(done + [ask.sent for ask in asks]) - min(ask.sent for ask in asks)) if done else 0
        usual = ("refused", "complete", "late 429", "deadline", "limit")
        others = "".join(f", {fate} {n}" for fate, n in self.count.items() if fate not in usual)
        print(f"{name}: sent {len(asks)}, refused in the first second {self.count['refused']}, complete on time {self.complete},"
              f" late 429 {self.count['late 429']}, deadline {self.count['deadline']}, limit {self.count['limit']}{others},"
              f" later than deadline + 1 s {self.overdue}; goodput {self.goodput:.1f}/s, slowest reply {max(ask.seconds for ask in asks):.1f} s", flush=True)

    def breaks_bound(self):
        """benchmark.md: 99.9% of the admitted complete on time. One more is let pass, for a hiccup of the machine."""
        return self.missed > 1 + self.admitted // 1000


class Rig:
    """Peer i's primary is on node i mod N, and its replica on the next. Node k runs on core k mod 2."""

    def __init__(self, folder, cores, java_options):
        self.cluster = Cluster(folder, java_options=java_options)
        self.cores, self.peers, self.nodes = cores, list(self.cluster.peers), list(self.cluster.nodes)
        self.processes, self.idle, self.dice = {}, collections.defaultdict(list), random.Random(1)

    def start(self, nodes=None):
        own = os.sched_getaffinity(0)
        for node in nodes or self.nodes:
            os.sched_setaffinity(0, {self.cores[self.nodes.index(node) % len(self.cores)]})
            self.processes[node] = self.cluster.start_node(node)
        os.sched_setaffinity(0, own)

    def signal(self, nodes, number):
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, nodes=None):
        for node in nodes or list(self.processes):
            self.processes[node].kill()
            self.processes[node].wait()
            for connection in self.idle.pop(node, []):
                connection.close()

    def await_serving(self):
        limit = time.monotonic() + 90
        for peer, copy in itertools.product(self.peers, ("primary", "replica")):
            while True:
                with contextlib.suppress(OSError, Refused):
                    if self.cluster.call(peer, "GET", "/status", copy=copy, timeout=10)["state"] == "serving":
                        break
                if time.monotonic() > limit:
                    raise SetUp("the cluster did not start")
                time.sleep(0.05)

    def maker(self, part):
        return self.peers[(part * 2654435761 >> 7) % len(self.peers)]

    def fill(self, depth):
        """A tree of parts in which each has four components, made by any peer. One part in 200 is uncertified."""
        self.depth, parts = depth, (4 ** (depth + 1) - 1) // 3
        bom, certificates = collections.defaultdict(list), collections.defaultdict(list)
        for part in range(1, parts):
            bom[self.maker((part - 1) // 4)].append(f"K-{(part - 1) // 4},K-{part},{self.maker(part)}\n")
            certificates[self.maker(part)] += [f"K-{part}\n"] if part % 200 else []
        for peer in self.peers:
            self.cluster.put_rules(peer, RULES)
            self.cluster.load_csv(peer, "bom", ("assembly,part,supplier\n" + "".join(bom[peer])).encode())
            self.cluster.load_csv(peer, "certificate", ("part\n" + "".join(certificates[peer])).encode())
            self.cluster.load_csv(peer, "n", ("x\n" + "".join(f"{x}\n" for x in range(NUMBERS))).encode())

    def audit(self, levels, every_row=False):
        """The uncertified sources of some assembly with so many levels below it: 5 reach 1,364 parts, and 7 reach 21,844."""
        level = self.depth - levels
        part = (4 ** level - 1) // 3 + self.dice.randrange(4 ** level)
        return f'?- source@{self.maker(part)}("K-{part}", Part, Maker)' + ("." if every_row else ", uncertified@Maker(Part).")

    @staticmethod
    def pairs(peer, size):
        """A join with no answers, which needs no memory, and whose time at that peer is in proportion to its size."""
        return f"?- pairs@{peer}({round(size)}, {next(salts)}, A)."

    def size_for(self, seconds, origin, peer):
        """The size for which `pairs` takes so long on the idle cluster."""
        size = 50
        for _ in range(12):
            took = self.alone(origin, self.pairs(peer, size)).seconds
            size = min(NUMBERS, size * min(3, 0.3 / took))
        took = sorted(self.alone(origin, self.pairs(peer, size)).seconds for _ in range(3))[1]
        if size * seconds / took > NUMBERS:
            raise SetUp("this machine is too fast for the case")
        return size * seconds / took

    def any_audit(self, at, deadline=10, levels=7):
        return Ask(at, self.dice.choice(self.peers), self.audit(levels), deadline)

    def token(self, peer, name):
        return self.cluster.call(peer, "POST", "/tokens", json.dumps({"name": name, "role": "auditor"}).encode())["token"]

    def alone(self, peer, text, deadline=30, **options):
        [ask] = self.run([Ask(0, peer, text, deadline, **options)])
        if ask.fate != "complete":
            raise SetUp(f"on an idle cluster, {text} got {ask}")
        return ask

    def capacity(self, make, seconds):
        """Warms the nodes with clients that each await their answer, and returns the rate in the last third of that time."""
        asks = self.run([make(0) for _ in range(4 * len(self.nodes))], again=lambda now: make(now) if now < seconds else None)
        rate = sum(ask.fate == "complete" and ask.at > seconds * 2 / 3 for ask in asks) / (seconds / 3)
        if not rate:
            raise SetUp("nothing was answered while warming up")
        print(f"capacity: {rate:.0f}/s", flush=True)
        return rate

    def steady(self, make, rate, seconds, start=0):
        return [make(start + self.dice.uniform(0, seconds)) for _ in range(round(rate * seconds))]

    def light(self, make, capacity, seconds=6):
        """A guard against refusing everything: at a fifth of the capacity, all must be answered. Returns the faults."""
        tally = Tally("a fifth of the capacity", self.run(self.steady(make, capacity / 5, seconds)))
        return [f"at a fifth of the capacity, only {tally.complete} of {len(tally.asks)} were answered"] * (tally.complete < len(tally.asks))

    def overload(self, make, capacity, seconds=6):
        """A guard against refusing nearly everything under load: at 3 times the capacity, half of it must be served."""
        time.sleep(2)
        tally = Tally("3 times the capacity", self.run(self.steady(make, 3 * capacity, seconds)))
        return [f"in an overload, goodput was {tally.goodput:.0f}/s of {capacity:.0f}/s"] * (tally.goodput < capacity / 2)

    def guards(self, make, capacity):
        time.sleep(5)
        return self.light(make, capacity) + self.overload(make, capacity)

    def connect_ahead(self, count):
        """So that the nodes need not accept connections during a run."""
        for node in self.nodes:
            while len(self.idle[node]) < count:
                self.idle[node].append(self.connect(node))
        time.sleep(1)

    def connect(self, node):
        url, connection = urlsplit(self.cluster.nodes[node]["url"]), socket.socket()
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.connect_ex((url.hostname, url.port))
        return connection

    def run(self, asks, events=(), again=lambda now: None):
        """Sends each request at its time, whatever has become of the others. `events` are (time, action)."""
        asks = list(asks)
        plan = collections.deque(sorted([(ask.at, ask) for ask in asks] + list(events), key=lambda each: each[0]))
        poller, pending = select.epoll(), {}
        start = looked = swept = time.monotonic()

        def send(connection, ask):
            body = json.dumps({"query": ask.text, "deadline_ms": round(ask.deadline * 1000)})
            token = self.cluster.peers[ask.peer].get(f"{ask.token}_token", ask.token)
            connection.send(f"POST /v1/peers/{ask.peer}/query HTTP/1.1\r\nHost: peerlog\r\nAuthorization: Bearer {token}\r\n"
                            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            ask.sent = time.monotonic()
            poller.modify(connection, select.EPOLLIN)

        def begin(ask):
            node = self.cluster.peers[ask.peer][ask.copy]
            connection = self.idle[node].pop() if self.idle[node] else self.connect(node)
            pending[connection.fileno()] = connection, node, ask
            poller.register(connection, select.EPOLLOUT)

        def end(descriptor, when, is_whole):
            connection, node, ask = pending.pop(descriptor)
            poller.unregister(connection)
            ask.sent = ask.sent or when
            ask.seconds = max(0, when - ask.sent)
            if is_whole and ask.status == 200 and (at := ask.tail.rfind(b'{"status"')) >= 0:
                ask.verdict = json.JSONDecoder().raw_decode(ask.tail[at:].decode())[0]
            ask.tail = ask.tail if ask.status != 200 else b""
            self.idle[node].append(connection) if is_whole else connection.close()
            if following := again(when - start):
                asks.append(following)
                begin(following)

        def receive(connection, ask, when):
            """Whether the response is whole, or None if there is more to come."""
            with contextlib.suppress(BlockingIOError):
                while data := connection.recv(1 << 18):
                    if ask.status is None:
                        head, found, data = (ask.head + data).partition(b"\r\n\r\n")
                        ask.head = head
                        if not found:
                            continue
                        ask.status, ask.began = int(head.split()[1]), max(0, when - ask.sent)
                        length = head.lower().partition(b"content-length:")[2].split()
                        ask.left = int(length[0]) if length else None
                    ask.tail = (ask.tail + data[-16384:])[-16384:]
                    ask.left = None if ask.left is None else ask.left - len(data)
                    if ask.left == 0 or (ask.left is None and ask.tail.endswith(b"\r\n0\r\n\r\n")):
                        return True
                return False

        while plan or pending:
            for _ in range(20):
                if plan and plan[0][0] <= time.monotonic() - start:
                    due = plan.popleft()[1]
                    begin(due) if isinstance(due, Ask) else due()
            before, looked = looked, time.monotonic()
            for descriptor, _ in poller.poll(0 if plan and plan[0][0] <= looked - start else 0.001, len(pending) + 1):
                connection, _, ask = pending[descriptor]
                try:
                    is_whole = send(connection, ask) if ask.sent is None else receive(connection, ask, before)
                except OSError:
                    is_whole = False
                if is_whole is not None:
                    end(descriptor, before, is_whole)
            if looked - swept > 1:
                swept = looked
                for descriptor, (_, _, ask) in list(pending.items()):
                    if looked - start > ask.at + ask.deadline + 30:
                        end(descriptor, looked, False)
        poller.close()
        return asks


def main(case, peers=8, nodes=4, depth=8, java_options="-Xmx512m", host="127.0.0.1"):
    """Runs `case` on a new cluster. It returns what is wrong, as a list of sentences."""
    cores = sorted(os.sched_getaffinity(0))
    scratch, rig = Path(tempfile.mkdtemp(prefix="peerlog-")), None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        if len(cores) < 3:
            raise SetUp("it needs three cores")
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        os.environ["PEERLOG_NO_TRAINING"] = "1"
        (scratch / "peers.txt").write_text("".join(f"p{i}\n" for i in range(peers)))
        subprocess.run([default_launcher(), "cluster", "init", scratch / "cluster", "--peers", scratch / "peers.txt", "--hosts", ",".join([host] * nodes),
                        "--base-port", str(free_ports(4 * nodes))], check=True, stdout=subprocess.DEVNULL)
        os.sched_setaffinity(0, {cores[-1]})
        rig = Rig(scratch / "cluster", cores[:2], java_options)
        rig.start()
        rig.await_serving()
        rig.fill(depth)
        faults = case(rig)
    except (SetUp, OSError, Refused, subprocess.CalledProcessError) as error:
        print(f"COULD NOT SET UP: {error}")
        sys.exit(2)
    finally:
        if rig:
            rig.kill()
        if not os.environ.get("PEERLOG_KEEP"):
            shutil.rmtree(scratch, ignore_errors=True)
    print("BUG: " + "; ".join(faults) if faults else "OK")
    sys.exit(1 if faults else 0)
