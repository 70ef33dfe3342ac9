"""Scenarios with other kinds of request: the forms `expiring` and `quantities`, and the command line."""

import json
import random
import time

import catalogue
import world
from rig import DEADLINE
from scenarios import around, down, rounds


def forms(rig, seconds):
    """`expiring` and `quantities` are asked of bills and certificates that keep changing, beside crashes and an outage."""
    def renew(depot, rng):
        before, state[depot] = state.get(depot, set()), catalogue.facts(rng, depot)
        rig.change(depot, *(world.grouped([(name, row) for name, *row in sorted(facts, key=repr)]) for facts in (state[depot] - before, before - state[depot])))

    def keep_changing(depot):
        rng = random.Random(f"{rig.seed} catalogue {depot}")
        while not rig.stopping.wait(rng.uniform(0, 1)):
            renew(depot, rng)

    def keep_asking(number):
        rng = random.Random(f"{rig.seed} forms {number}")
        while not rig.stopping.wait(0.08):
            depot = rng.choice(depots[:-1])
            spec = {"peer": depot, "part": catalogue.PRODUCT} | rng.choice([{"kind": "quantities"}, {"kind": "expiring", "days": rng.choice([7, 30, 90])}])
            body = json.dumps(catalogue.request(spec, DEADLINE)).encode()
            rig.log("form", spec=spec, deadline=DEADLINE, phase="load", **rig.exchange(depot, "POST", "/query", body, rig.live_copy(depot), "auditor", DEADLINE + 15))

    depots, state = rig.reserve(world.DEPOTS), {}
    rig.populate()
    for number, depot in enumerate(depots):
        if number % 2 == 0:
            rig.write(depot, {"standard": world.STANDARDS[0], "also": world.STANDARDS[1:]})
        renew(depot, rig.rng)
        rig.spawn(keep_changing, depot)
    rig.start_load(auditors=2)
    for number in range(4):
        rig.spawn(keep_asking, number)
    time.sleep(5)
    for (how, steps, hold), node in rounds(rig, seconds, [("kill", [0], 1), ("pause", [0], 2), ("kill", [0, 1], DEADLINE + 3)], start_load=False):
        down(rig, around(rig, node, steps), how, hold)
        time.sleep(3)


NOT_ASCII = "DÜSE-7"


def commands(rig, seconds):
    """The command line asks, records and verifies beside crashes and an outage, and is given input that it must refuse."""
    def run(name, promise, expect, peer, *arguments, in_fault=(1, 3, 4), judged=None, **options):
        t0, done = rig.now(), machines.command(*arguments, "--cluster", machines.folder, "--at", peer, **options)
        return rig.log("command", name=name, promise=promise, expect=expect, expect_in_fault=in_fault, at=peer, node="command line",
                       code=done.returncode, out=done.stdout, err=done.stderr, t0=t0, t1=rig.now(), **judged or {})

    def ask(spec, *more, expect=(0,), **options):
        form = ["--form", "upstream", spec["part"]] if spec["kind"] == "upstream" else [spec.get("text") or world.request(spec, DEADLINE)["query"]]
        return run("query", "P97 no_answer", expect, spec["peer"], "query", "--auditor", "--format", "json", "--today", world.TODAY,
                   "--deadline", f"{DEADLINE:.0f}s", *more, *form, in_fault=(1, 4), judged={"spec": spec}, **options)

    def keep_asking(number):
        rng, record = random.Random(f"{rig.seed} commands {number}"), machines.scratch / f"record-{number}.json"
        while not rig.stopping.wait(0.2):
            spec = world.question(rng, mix={"audit": 3, "uncertified": 1, "clean": 1, "count": 1, "upstream": 3})
            if ask(spec, "--record", record)["code"] == 0 and rng.random() < 0.4:
                run("verify of a true record", "P98 true_record", [0], spec["peer"], "verify", record)
                forged = json.loads(record.read_text())
                if forged["rows"]:
                    record.write_text(json.dumps(forged | {"rows": forged["rows"][1:]}))
                    run("verify of a record that lacks a row", "P98 false_record", [2, 5], spec["peer"], "verify", record)

    machines = rig.machines
    depot, spare = rig.reserve(world.DEPOTS[:2])
    rig.populate()
    rig.change(depot, {"stock": [[NOT_ASCII, "nozzle", "d1"]]})
    rig.start_load(auditors=2)
    for number in range(2):
        rig.spawn(keep_asking, number)

    plain = {name: value for name, value in machines.environment.items() if not name.startswith(("LC_", "LANG"))}
    for locale in ("C", "C.UTF-8", "xx_XX.UTF-8"):
        spec = {"kind": "stock", "peer": depot, "text": f'?- stock(A, P, S), A = "{NOT_ASCII}".'}
        ask(spec, expect=(2,), environment=plain | {"LANG": locale})
    run("--as-of for no such peer", "P20 misspelt", [1, 2, 3], depot, "query", "--as-of", f"{depot}x=1", "?- ledger(N).")
    run("a query that does not parse", "P96 exit_code", [2], depot, "query", "?- ledger(N", in_fault=())
    run("a piped query that is not UTF-8", "P94 guessed", [2], depot, "query", "-f", "-",
        input=f'?- stock("{NOT_ASCII}", P, S).', encoding="latin-1", in_fault=())
    bad = machines.scratch / "certificate.csv"
    bad.write_text("part,standard,expires\ngood,AS9100,2030-01-01\nbad,AS9100,2030-02-30\n")
    run("load of an impossible date", "P99 bad_file", [2], spare, "load", bad, in_fault=())  # The last reading shows that it saved nothing.

    for (how, steps, hold), node in rounds(rig, seconds, [("kill", [0], 3), ("pause", [0], 4), ("kill", [0, 1], 3 * DEADLINE)], start_load=False):
        down(rig, around(rig, node, steps), how, hold)
        time.sleep(4)
