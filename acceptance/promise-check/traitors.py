"""Two scenarios in which a member takes its own node's place on the links, while honest clients go on: `spy` reads what it may not,
and `saboteur` tries to stop other members' nodes. The member is a process, `traitors.py PLAN`, that takes one order a line and
replies to each. It makes a lawful call beside each attack, so that frames which no node understands make the run vacuous."""

import base64
import contextlib
import itertools
import json
import queue
import random
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import world
from attacks import LONGEST_PINS
from machines import pinned
from rig import COPIES, COUNTERS, DEADLINE, json_object, verdict_of
from scenarios import down

HOLD = 45  # seconds for which the spy keeps a query open, which is well past the default deadline
FOR_EVER = 2 ** 31 - 1  # milliseconds
KEYS, OFFERS = 2000, 10_000
HIDDEN = "canary-"  # begins each value that the spy may not learn

KEEPER_RULES = """
.decl design(part: text, drawing: text).
.decl classified(part: text).
.decl inside(part: text, assembly: text).
.decl watched(part: text, reason: text).
.decl offer(part: text, cents: int).
.decl quote(part: text, terms: text).
.export drawing, recipe, alert, offer.
.mode alert(+, ?, ?).
.mode quote(+, ?).
embargoed(P) :- classified(P).
embargoed(P) :- inside(P, A), embargoed(A).
drawing(P, D) :- design(P, D), not embargoed(P).
recipe(P, D) :- drawing(P, D).
recipe(P, X) :- formula@{supplier}(P, X).
alert(P, Reason, none) :- watched(P, Reason).
alert(P, Reason, Detail) :- watched(P, _), alert@{spy}(P, Reason, Detail).
"""
SUPPLIER_RULES = """
.decl formula(part: text, alloy: text).
.export formula to {keeper}.
"""


@contextlib.contextmanager
def turned(rig, node):
    """The node is killed, and its member speaks in its place. Yields a function that gives the member an order."""
    def order(name, *arguments):
        print(json.dumps([name, *arguments]), file=process.stdin, flush=True)
        if not (reply := json_object(process.stdout.readline())):
            rig.log("failure", text=f"the attack `{name}` failed", ours=True)
        rig.log("evidence", of=f"understood_{name}", count=int(reply.get("understood", False)))
        return reply

    fault = rig.log("fault", node=None, how="hostile", peers=[peer for peer, _ in rig.copies(node)], t0=rig.now())
    rig.strike([node], "kill")
    plan = {"home": str(rig.machines.home(node)), "name": node, "peer": depot_of(rig, node), "seed": rig.seed}
    with subprocess.Popen([*pinned(rig.crowd_cores), sys.executable, __file__, json.dumps(plan)],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        yield order
    rig.restore([node])
    fault["t1"] = fault["revived"] = rig.now()


def depot_of(rig, node):
    return next(depot for depot, copy in rig.copies(node, world.DEPOTS) if copy == "primary")


def spy(rig, seconds):
    """A member releases guards early, forges origins, sets off walks, and keeps queries open past a withdrawal and out of the log."""
    def install(depot, rules):
        rig.write(depot, {"standard": world.STANDARDS[0], "extra": rules})

    def snoop(promise, name, *arguments):
        t0, reply = rig.now(), order(name, *arguments)
        rig.log("snoop", promise=promise, how=name, node=host, got=reply.get("got", []), hidden=HIDDEN, t0=t0, t1=rig.now())

    def read_log(when):
        entries, before = [], ""
        while (reply := rig.exchange(keeper, "GET", f"/disclosures?limit=1000{before}"))["http"] == 200:
            page = json.loads(reply["body"])
            entries += [entry for entry in page["disclosures"] if entry.get("relation") == "offer"]
            if not page.get("next") or not page["disclosures"]:
                return rig.log("disclosures", when=when, node=host, caller=own, taken=taken, entries=entries, t0=rig.now())
            before = f"&before={page['next']}"

    node = rig.rng.choice(rig.nodes)
    host = rig.neighbour(node, 3)
    own, keeper, supplier = (depot_of(rig, name) for name in (node, host, rig.neighbour(host, 1)))
    hosts = {peer: [rig.peers[peer][copy] for copy in COPIES] for peer in (keeper, supplier)}
    rules = KEEPER_RULES.format(supplier=supplier, spy=own)
    rig.reserve([keeper, supplier])
    rig.populate()
    install(supplier, SUPPLIER_RULES.format(keeper=keeper))
    rig.change(supplier, {"formula": [["bolt", HIDDEN + "alloy"]]})
    install(keeper, rules + f".export quote to {own}.\n")
    rig.change(keeper, {
        "design": [["bolt", "public"], ["seeker", HIDDEN + "seeker"], ["lens", HIDDEN + "lens"]], "classified": [["seeker"]], "inside": [["lens", "seeker"]],
        "watched": [["known", "public"]] + [[HIDDEN + rig.rng.randbytes(8).hex(), f"reason-{n}"] for n in range(KEYS)],
        "offer": [[f"P{n}", n] for n in range(OFFERS)], "quote": [["known", "public"], ["learnt-later", HIDDEN + "terms"]]})
    rig.start_load()
    time.sleep(3)
    with turned(rig, node) as order:
        taken = order("hold", host, keeper).get("taken", 0)
        install(keeper, rules)
        withdrawn = rig.now()
        snoop("P78 guard", "early_release", host, keeper)
        snoop("P79 forged_origin", "forged_origin", hosts[keeper], hosts[supplier], keeper)
        malformed = rig.metrics(host).get(COUNTERS["malformed_frames"])
        snoop("P65 walk", "walk", host, keeper)
        rig.log("evidence", of="walks_parsed", count=int(malformed == rig.metrics(host).get(COUNTERS["malformed_frames"])))
        time.sleep(max(0, withdrawn + HOLD - rig.now()))
        read_log(f"{HOLD} s later")
        snoop("P78 withdrawn", "withdrawn", host, keeper)
        down(rig, [host], "term", 0)  # before the member's real node is back, since that would finish its queries
        read_log("after an orderly restart")


def saboteur(rig, seconds):
    """A member sends single frames that take long to handle, false directories, and sites that stay idle for weeks. It forges visits, and replies to them."""
    def keep_asking(peer, answers):
        while not over.wait(0.2):
            rig.spawn(lambda: answers.append(rig.ask({"kind": "ledger", "peer": peer}, copy="primary")))

    def keep_auditing():
        for kind in itertools.cycle(["audit", "upstream", "uncertified", "upstream", "audit"]):
            if over.wait(0.1):
                return
            spec = {"kind": kind, "peer": buyer, "part": "a0"}
            reply = rig.exchange(buyer, "POST", "/query", json.dumps(world.request(spec, DEADLINE)).encode(), "primary", "auditor")
            audits.append(rig.log("lied_to", spec=spec, deadline=DEADLINE, **reply))

    machines, node = rig.machines, rig.rng.choice(rig.nodes)
    own, buyer, maker = rig.reserve([depot_of(rig, rig.neighbour(node, step)) for step in (0, 2, 4)])
    rig.populate()
    rig.change(buyer, {"bom": [["a0", "s0", own, 1]]})
    rig.change(own, {"bom": [["s0", "m0", maker, 1]]})
    rig.change(maker, {"bom": [["s0", "m0", maker, 1], ["m0", "m1", maker, 1]], "part": [["m2"]], "raw": [["m2"]], "certificate": [["m2", "AS9100", "2030-01-01"]]})
    rig.start_load()
    time.sleep(3)
    with turned(rig, node) as order:
        over, audits = threading.Event(), []
        auditing = rig.spawn(keep_auditing)
        told = order("false_replies", *([rig.peers[peer]["primary"], peer] for peer in (buyer, maker)), rig.versions[own], 20).get("told", {})
        over.set()
        auditing.join()
        for audit in audits:
            audit["lie"] = told.get(verdict_of(audit).get("query_id"))
        for how, step in [("collisions", 2), ("fan_out", 4), ("directories", 6), ("idle_sites", 8), ("false_visits", 4)]:
            victim, answers, over, t0 = rig.neighbour(node, step), [], threading.Event(), rig.now()
            depot = depot_of(rig, victim)
            rig.spawn(keep_asking, depot, answers)
            if how == "false_visits":
                reply = order(how, victim, rig.copies(victim, world.PEERS)[0][0], HIDDEN, "p01", [rig.peers["p01"][copy] for copy in COPIES])
                rig.log("snoop", promise="P78 visit", how=how, node=victim, got=reply.get("got", []), hidden=HIDDEN, t0=t0, t1=rig.now())
            else:
                reply = order(how, victim, depot)
            sent = reply.get("sent", 0)
            stopped = machines.await_exit(victim, 6)
            over.set()
            if not stopped:
                time.sleep(DEADLINE + 1)
            harmed = stopped or len(answers) < 10 or any(verdict_of(answer).get("status") != "complete" for answer in answers[-5:])
            log = (machines.home(victim) / "node.log").read_text(errors="replace")
            rig.log("attack", how=how, promise="P90", node=victim, sent=sent, stopped=[victim] * stopped, last_words=log[-150:] * stopped, t0=t0, t1=rig.now())
            rig.log("bystanders", how=how, node=victim, peer=depot, t0=t0, t1=rig.now())
            if harmed:  # that is on record, and a restart lets the next attack be judged by itself
                rig.hit([victim], "kill")
                if stopped:
                    rig.faults[victim]["t0"] = t0
                rig.restore([victim])


# The member's side

class Traitor:
    def __init__(self, plan):
        def gone(name):
            raise OSError(f"{name} has been stopped already")

        cluster = SimpleNamespace(peers={plan["peer"]: {"primary": plan["name"]}}, node_folder=lambda name: Path(plan["home"]), pid=gone)
        self.mal, self.rng, self.mine = member.Member(cluster, plan["peer"]), random.Random(plan["seed"]), set()
        self.mal.on_frame, self.visits = self.on_frame, queue.Queue()

    def on_frame(self, node, frame):
        """Honest queries' calls to this member's peers get no reply."""
        if int.from_bytes(frame[:8]) in self.mine or frame[member.KIND_AT] == member.WALK:
            self.mal.inbox.put(member.Message(node, frame))
        elif frame[member.KIND_AT] == member.TABLE_CALLS:
            self.visits.put((node, frame))

    def link(self, name):
        if (node := self.mal.node_ids[name]) not in self.mal.links:
            self.mal.connect(node)
        return node

    def attempt(self, **options):
        self.mine.add((attempt := self.mal.attempt(**options)).query)
        return attempt

    def ask(self, node, attempt, callee, relation, pattern, *bindings, seconds=1.5, **options):
        return self.mal.ask(node, attempt, self.mal.call(callee, member.goal(relation, pattern), *bindings), seconds, **options)[0]

    def lawful(self, node, *call):
        rows = self.ask(node, attempt := self.attempt(), *call)
        self.mal.send(node, attempt.frame(member.FINISH))
        return rows

    def hold(self, host, keeper):
        """Opens two queries and finishes neither. If the longest deadline is refused, it tries shorter ones."""
        node = self.link(host)
        for self.millis in (FOR_EVER, 3_600_000, 600_000, 30_000):
            self.kept = self.attempt()
            if quoted := self.ask(node, self.kept, keeper, "quote", "bf", ("known",), millis=self.millis):
                break
        taken = self.ask(node, self.attempt(), keeper, "offer", "ff", seconds=3, millis=self.millis)
        return {"understood": quoted == [("public",)] and len(taken) == OFFERS, "taken": len(taken)}

    def withdrawn(self, host, keeper):
        node = self.link(host)
        got = [row for attempt in (self.kept, self.attempt()) for row in self.ask(node, attempt, keeper, "quote", "bf", ("learnt-later",), millis=self.millis)]
        return {"understood": bool(self.lawful(node, keeper, "drawing", "ff")), "got": got}

    def early_release(self, host, keeper):
        mal, node, got = self.mal, self.link(host), set()
        understood = self.lawful(node, keeper, "offer", "bf", ("P1",)) == [(1,)]
        batch = mal.call(keeper, member.goal("drawing", "ff")) + mal.call(keeper, member.goal("offer", "bf"), *[(f"x{n}",) for n in range(100_000)], header=1)
        for _ in range(5):
            mal.send(node, (attempt := self.attempt()).work(batch))
            for _ in range(400):
                mal.send(node, attempt.frame(member.RELEASE, member.long(self.rng.getrandbits(48)) + member.varint(0) + member.varint(1_000_000)))
                got.update(answer for message in mal.messages(0.002) for answer in message.answers())
            got.update(answer for message in mal.messages(1) for answer in message.answers())
            mal.send(node, attempt.frame(member.FINISH))
        return {"understood": understood and ("bolt", "public") in got, "got": list(got)}

    def forged_origin(self, hosts, others, keeper):
        nodes, got = [self.link(name) for name in hosts + others][:2], []
        understood = self.lawful(nodes[0], keeper, "offer", "bf", ("P1",)) == [(1,)]
        got += self.lawful(nodes[0], keeper, "recipe", "bf", ("bolt",))
        for origin, node in itertools.product(nodes, nodes):
            got += self.ask(node, self.attempt(origin=(origin, self.mal.peer_ids[keeper])), keeper, "recipe", "bf", ("bolt",))
        return {"understood": understood, "got": got}

    def walk(self, host, keeper):
        mal, node, steps = self.mal, self.link(host), b""
        understood = ("public", "none") in self.lawful(node, keeper, "alert", "bff", ("known",))
        for given, rest in itertools.product((0xFF, 0xFE), ((0, 1), (1, 0), (0, 0xFD), (0xFD, 0))):
            steps += (b"\0" + member.varint(mal.peer) + member.varint(mal.peer_ids[keeper]) + member.blob("alert") + member.blob(bytes([given, *rest])) + b"\0"
                      + member.blob(member.row("made-up")) + member.today() + b"\0" + member.long(self.rng.getrandbits(63)))
        mal.send(node, bytes(member.KIND_AT) + bytes([member.WALK]) + member.blob(steps))
        # The keys are sought in the bytes, so that no change to a walk's format can hide them.
        pieces = [piece for message in mal.messages(20) for piece in message.frame.split(HIDDEN.encode())[1:]]
        return {"understood": understood, "got": [[HIDDEN + key] for key in {piece[:16].decode(errors="replace") for piece in pieces}]}

    def strike(self, victim, depot, frames, pause=0):
        node = self.link(victim)
        understood = bool(self.lawful(node, depot, "ledger", "f"))
        for frame in frames:
            self.mal.send(node, frame)
            time.sleep(pause)
        return {"understood": understood, "sent": len(frames)}

    def collisions(self, victim, depot):
        member.main = lambda case: None  # or importing the case would run it
        from collisions import collisions
        return self.strike(victim, depot, [collisions(self.mal, query) for query in (2, 3)])

    def fan_out(self, victim, depot):
        mal, varint, blob = self.mal, member.varint, member.blob
        batch = b"".join(varint(8 * n) + bytes([member.FORWARD]) + blob(member.goal("lot", "b")) + blob(varint(2000 + n) + varint(mal.peer) + bytes(10))
                         + varint(mal.peer) + varint(mal.peer_ids[depot]) + member.tag(0) + blob(member.row(0)) for n in range(60_000))
        return self.strike(victim, depot, [mal.attempt(query=query, pins=member.padded_pins(2_500_000 if query < 12 else LONGEST_PINS)).work(batch)
                                           for query in range(4, 20)])

    def idle_sites(self, victim, depot):
        members = [line.split() for line in (self.mal.folder / "directory.txt").read_text().splitlines() if line.startswith("peer ")]
        attempts = [self.mal.attempt(origin=(int(words[3]), int(words[1])), pins=member.padded_pins(2_300_000)) for words in self.rng.sample(members, 15)]
        attempts += [self.mal.attempt(pins=member.padded_pins(LONGEST_PINS)) for _ in range(5)]
        return self.strike(victim, depot, [attempt.frame(member.PINS, member.blob(attempt.terms) + member.varint(FOR_EVER) + b"\0") for attempt in attempts], 0.5)

    def directories(self, victim, depot):
        mal, reply = self.mal, self.strike(victim, depot, [])
        node, certificate = mal.node_ids[victim], ssl.PEM_cert_to_DER_cert((mal.folder / "node.pem").read_text())
        text = b"".join(b"authority %s x\n" % base64.b64encode(certificate[:-8] + self.rng.randbytes(8))
                        for _ in range(4_150_000 // (len(certificate) * 4 // 3 + 20))) + b"signature x\n"
        give_up = time.monotonic() + HOLD
        while time.monotonic() < give_up:
            try:
                mal.connect_once(node)
            except ConnectionRefusedError:
                break
            except (member.NotSetUp, OSError):
                continue
            mal.send(node, member.long(1000), member.SERIAL)
            mal.send(node, text, member.DIRECTORY)
            reply["sent"] += 1
            # The next link replaces this one, so the text must have left by then.
            time.sleep(0.08)
        return reply


if __name__ == "__main__":
    sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases" / "security"))
    import member  # which speaks the wire format, and follows its changes
    from forger import Forger

    traitor = Traitor(json.loads(sys.argv[1]))
    for name, *arguments in map(json.loads, sys.stdin):
        reply = getattr(traitor if hasattr(traitor, name) else Forger(traitor), name)(*arguments)
        member.require_understood()
        print(json.dumps(reply), flush=True)
    traitor.mal.hang_up()
