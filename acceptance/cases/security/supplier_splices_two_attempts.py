#!/usr/bin/env python3
"""A supplier gets COMPLETE forms that lack what honest members said, by having the first attempt cut short.

Should: a supplier "can't hide what is in another member's bill", nor "change what another maker says" (docs/standard-rules.md; P74 to P76).
Does: a form sums up the rows of all attempts, but the verdict vouches only for the last. The supplier shows an honest maker's part in the
first attempt, lets only some of the honest answers about it through, and reports a fault. In the second it does not show that part.
It holds back an honest node's reports by sending that node an empty message, which it reports late or never.
  expiring:   lists nothing, though the seal in an honest maker's pump is recalled next week.
  quantities: gives 2 hinges for 502. It shows the honest maker's gearbox, but not the 500 in it.
  where-used: is tried in the same way, with the seal in the honest maker's pump.
Each of the supplier's own lines is in the answer, and is true. It hosts no copy of the other three members.
The controls: the same supplier holds nothing back ("truthful"), reports the fault but answers the second attempt in full ("restart"),
or gives the second attempt's answers from the start ("omits").
"""

import datetime
import json
import random
import threading
import time

from member import BOUND, FAULT, IGNORED, REPORT, WORK, Attempt, Member, Reader, Refused, blob, date, entries, load_note, long, main, pack, require, row, running, tag, varint

OUTDATED = 11
GIVEN = BOUND, 0xFE  # The second is Adornment.FIXED.
ORIGIN, MAKER, AGENCY = 0, (4, 5), (6, 7)
PAUSE = 1.0
TODAY = datetime.datetime.now(datetime.timezone.utc).date()
RECALL = TODAY + datetime.timedelta(7)
FROM, UNTIL = datetime.date(2020, 1, 1), datetime.date(2099, 1, 1)
BILLS = [("B-1", "pump", "maker"), ("B-2", "gearbox", "maker"), ("B-2", "door", "maker")]
FACTS = {
    "source": [("B-1", "pump", "maker"), ("B-1", "seal", "maker"), *(("B-2", part, "maker") for part in ("gearbox", "door", "rivet", "hinge"))],
    "form__inside": [("B-2", part, "maker") for part in ("gearbox", "door", "rivet", "hinge")],
    "form__recall": [], "form__outlook": [], "form__bill": [],
}
for assembly in ("B-1", "B-2"):
    parts = [part for within, part, _ in BILLS if within == assembly]
    summary = assembly, 0, pack("certified", "bill", 1, "AS9100", FROM, UNTIL), "".join(pack(part, "maker", "maker") for part in parts)
    FACTS["form__recall"].append((*summary, "", "", "", ""))
    FACTS["form__outlook"].append((*summary, pack("AS9100"), "", "", ""))
    FACTS["form__bill"].append((assembly, 0, pack("bill"), "".join(pack(part, "maker", 1, "maker") for part in parts), "", "", "", ""))
FORMS = {  # The parameters, and the answer that the supplier plays with.
    "expiring": ({"part": "K-1", "days": 10}, ("source", ("B-1", "seal", "maker"))),
    "quantities": ({"part": "K-2"}, ("form__inside", ("B-2", "gearbox", "maker"))),
    "where-used": ({"part": "seal", "maker": "maker"}, ("source", ("B-1", "seal", "maker"))),
}


def ask(cluster, form, parameters):
    request = {"form": form, "parameters": parameters, "deadline_ms": 30_000}
    try:
        with cluster.request("acme", "POST", "/query", json.dumps(request).encode(), token="auditor") as response:
            lines = [json.loads(line) for line in response if line.strip()]
    except Refused as refusal:
        return f"HTTP {refusal.status}", []
    return lines[-1]["status"], sorted(r for line in lines for r in line.get("rows", []))


def answer(call, values):
    """A batch with one answer to a call, in the columns that it wants."""
    address, its_goal = Reader(call[1][2]), Reader(call[1][1])
    _, _, inbox = address.varint(), address.varint(), address.long()
    _, places = its_goal.blob(), its_goal.blob()
    wanted = {place: value for place, value in zip(places, values) if place not in (*GIVEN, IGNORED)}
    encoded = b"".join(date(value) if isinstance(value, datetime.date) else row(value) for _, value in sorted(wanted.items()))
    site = inbox >> 20 << 20
    return varint(4) + long(site) + varint((inbox - site) * 8 + 1) + tag(call[4]) + blob(encoded)


def true_answers(call):
    its_goal = Reader(call[1][1])
    relation, places = its_goal.blob().decode(), its_goal.blob()
    for values in FACTS[relation]:
        given = tuple(value for place, value in zip(places, values) if place in GIVEN)
        if given == call[5][:len(given)]:
            yield relation, values
    if call[1][0] == 3:  # It declines the offer that came with the call, so the origin asks for the evidence itself.
        yield relation, (call[5][0], *call[5])


class Site:
    """The supplier's part in one attempt."""

    def __init__(self, mal, version, message):
        self.mal, self.version, self.attempt = mal, version, Attempt(message.query, message.attempt, message.terms)
        self.id, self.reports, self.messages, self.lock = random.getrandbits(40), 0, 0, threading.RLock()
        self.withheld, self.began, self.cut_at = [], time.monotonic(), float("inf")

    def send(self, node, kind, body):
        self.mal.send(node, self.attempt.frame(kind, body, load_note()))

    def new_message(self, node):
        with self.lock:
            self.messages += 1
            return self.messages, node

    def hold(self, nodes):
        """Their later reports wait at the origin until these empty messages are reported."""
        sent = [self.new_message(node) for node in nodes]
        for number, node in sent:
            self.send(node, WORK, long(self.id + number) + blob(self.attempt.terms) + bytes(3) + varint(30_000) + blob(b""))
        time.sleep(PAUSE)
        return sent

    def report(self, batch=b"", consumed=None, produced=()):
        with self.lock:
            produced = [*produced, *([self.new_message(ORIGIN)] if batch else [])]
            body = long(self.id) + varint(self.reports) + bytes(3)
            body += b"\1" + long(consumed.node << 48 | consumed.id & (1 << 48) - 1) if consumed else b"\0"
            body += varint(len(produced)) + b"".join(varint(number) + varint(node) + b"\0" + varint(self.mal.peer) for number, node in produced)
            body += b"\0\1" + varint(self.mal.peer) + varint(self.version) + bytes(4) + bytes(3) + blob(batch) + bytes(6)
            self.reports += 1
            self.send(ORIGIN, REPORT, body)

    def reveal(self, which=lambda call: True):
        self.report(b"".join(answer(call, values) for call, values in self.withheld if which(call)))
        time.sleep(PAUSE)

    def cut_short(self, form):
        def travels(call):
            return b"form__outlook" in call[1][2]

        time.sleep(2 * PAUSE)
        if form == "expiring":
            self.reveal(travels)  # Today's evidence comes whole.
            self.hold(AGENCY)
            self.reveal(lambda call: not travels(call))  # The maker says `certified` of each coming day at once, and `recalled` only after the agency.
        elif form == "quantities":
            held = self.hold(MAKER)
            self.reveal()
            self.hold(MAKER)
            self.report(produced=held)  # A line from a member is a row at once, and one from a non-member after another call.
        else:
            self.hold(MAKER)
            self.reveal()
        time.sleep(PAUSE)
        self.cut_at = time.monotonic()
        self.send(ORIGIN, FAULT, varint(OUTDATED) + varint(self.mal.peer))


def load(cluster):
    def made(*parts):
        return {"part": [[part] for part in parts], "certificate": [[part, "AS9100", str(UNTIL), str(FROM)] for part in parts]}

    standard = cluster.command("rules", "standard").stdout
    extra = {
        "maker": "status(P, recalled) :- part(P), recall@agency(P, Day), Day <= today.\n",
        "agency": ".decl recall(part: text, day: date).\n.export recall.\n",
    }
    for peer in cluster.peers:
        cluster.put_rules(peer, standard + extra.get(peer, ""))
    cluster.write("agency", {"recall": [["seal", str(RECALL)]]})
    cluster.write("acme", made("K-1", "K-2") | {"bom": [["K-1", "B-1", "mal", 1], ["K-2", "B-2", "mal", 1]]})
    cluster.write("maker", made("pump", "seal", "gearbox", "door", "rivet") | {
        "raw": [["seal"], ["rivet"]],
        "outside": [["Tiewell"]],
        "bom": [["pump", "seal", "maker", 1], ["door", "rivet", "maker", 4], ["door", "hinge", "Tiewell", 2],
                ["gearbox", "rivet", "maker", 10], ["gearbox", "hinge", "Tiewell", 500]]})
    return cluster.write("mal", made("B-1", "B-2") | {"bom": [[*line, 1] for line in BILLS]})


def case():
    # Each of the four has two nodes of its own. The peers between them are idle.
    with running(["acme", "w", "mal", "x", "maker", "y", "agency", "z"], 8, java_options="-Xmx256m") as cluster:
        version = load(cluster)
        honest = {form: ask(cluster, form, parameters) for form, (parameters, _) in FORMS.items()}
        print("with the supplier's real node:", *honest.items(), sep="\n  ")
        require(all(status == "complete" and rows for status, rows in honest.values()), "the honest answers are not as expected")

        cluster.signal(cluster.peers["mal"]["replica"])
        mal = Member(cluster, "mal")
        for node in (ORIGIN, *MAKER, *AGENCY):
            mal.connect(node)
        sites, wrong = {}, []

        def on_message(message):
            if message.kind != WORK:
                return
            is_new = message.attempt not in sites
            site = sites[message.attempt] = sites.get(message.attempt) or Site(mal, version, message)
            plays = way in ("restart", "splice") and site is next(iter(sites.values()))
            omits = way == "omits" or way == "splice" and not plays
            batch = b""
            for call in (entry for entry in entries(message.batch) if entry[0] == "call"):
                for relation, values in true_answers(call) if call[3] == mal.peer else ():
                    if (relation, values) == FORMS[form][1] and (plays or omits):
                        site.withheld.append((call, values))
                    elif not (plays and form == "quantities" and "door" in values):  # Or the origin would know about hinges already.
                        batch += answer(call, values)
            # A message to itself, which it never consumes, keeps the first attempt open.
            site.report(batch, message, [site.new_message(mal.node)] if plays and is_new else [])
            if plays and is_new:
                threading.Thread(target=site.cut_short, args=(form,), daemon=True).start()

        mal.on_message = on_message
        time.sleep(3)
        for form, (parameters, _) in FORMS.items():
            for way in ("truthful", "restart", "omits", "splice"):
                for _ in range(5):  # On a busy machine the origin may start again by itself, or refuse the query.
                    sites.clear()
                    got = ask(cluster, form, parameters)
                    seen = list(sites.values())
                    print(f"{form}, {way}, {len(seen)} attempts: {got}", flush=True)
                    lost = [node for node in (*MAKER, *AGENCY) if not mal.links[node].empty()]  # Those were never held.
                    for node in lost:
                        print(f"the link to node {node} was lost")
                        mal.connect(node)
                    if not lost and got[0] != "HTTP 429" and (way in ("truthful", "omits") or len(seen) > 1 and seen[1].began > seen[0].cut_at):
                        break
                else:
                    require(False, "the first attempt never lasted until the supplier ended it")
                if way in ("truthful", "restart"):
                    require(got == honest[form], "the supplier's frames are not understood")
                elif way == "omits":
                    plain_lie = got
                elif got[0] == "complete" and got not in (honest[form], plain_lie):
                    wrong.append(form)
        if wrong:
            return f"complete answers of {', '.join(wrong)} lack what honest members said"


main(case)
