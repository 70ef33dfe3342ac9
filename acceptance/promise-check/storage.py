"""Scenarios for the store and its catch-up: sweeps, zeroed pages, two bad disks, a lost confirmation, and large writes over a slow link."""

import base64
import random
import shutil
import time

import world
from rig import COPIES, DEADLINE, PATIENCE, verdict_of
from scenarios import CHECKING, down, lose_disk, settle

RETENTION = 3  # seconds
PAGE, BLOCK = 4096, 32_768  # of a disk, and of RocksDB's write-ahead log


def wait_until(test, seconds):
    give_up = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < give_up:
        time.sleep(0.2)
    return result


def folder_of(rig, peer, copy):
    return rig.machines.data(rig.peers[peer][copy]) / "peers" / peer


def largest(folder, pattern):
    return max(folder.glob(pattern), key=lambda file: file.stat().st_size, default=None)


def read_copies(rig, depots, kind, phase="load"):
    for depot in depots:
        for copy in COPIES:
            rig.insist({"kind": kind, "peer": depot}, copy=copy, phase=phase)


def restart_all(rig, how="term"):
    """Every other node at a time, so that each peer keeps a copy."""
    for nodes in (rig.nodes[::2], rig.nodes[1::2]):
        down(rig, nodes, how, 0)
        time.sleep(1)


# Sweeps

def shorten_retention(rig):
    rig.log("retention", t0=rig.now(), seconds=RETENTION)
    for node in rig.nodes:
        rig.machines.configure(node, "store.retention", f"{RETENTION}s")


def churn(rig, depot, rng, number):
    """Gives each of 100 assemblies some lines in two writes, and removes nearly all of them in a third."""
    # A store keeps names together that differ only in their last character, so there are some of each kind.
    sizes = {f"assembly-{number}-{n:03}" + "-A" * (n >= 30): rng.choice([100, rng.randrange(20, 200)]) for n in range(100)}
    lines = [[assembly, f"part-{n:05}", "rivet-co"] for assembly, size in sizes.items() for n in range(size)]
    first = [line for line in lines if line[1] < "part-00050"]
    rig.change(depot, {"stock": first})
    rig.change(depot, {"stock": [line for line in lines if line[1] >= "part-00050"]})
    before = rig.insist({"kind": "ledger", "peer": depot})
    removed = [line for line in lines if rng.random() > 0.001]
    rig.change(depot, remove={"stock": removed})
    rig.log("evidence", of="removed", count=len(removed))
    return before


def await_sweep(rig, answer):
    """Waits until both copies have forgotten the version of an answer."""
    for copy in COPIES:
        swept = wait_until(lambda: "version_gone" in rig.ask(answer["spec"], copy=copy, repeats=answer)["body"], PATIENCE)
        rig.log("evidence", of="swept", count=int(swept))


def sweeps(rig, seconds):
    """Versions are kept for 3 s, so sweeps run all the time, beside large removals and crashes."""
    def keep_changing(depot):
        rng = random.Random(f"{rig.seed} stock {depot}")
        for number in range(5):
            time.sleep(rng.uniform(0, 2))
            await_sweep(rig, churn(rig, depot, rng, number))
            read_copies(rig, [depot], "stock")

    depots = rig.reserve(world.DEPOTS[:4])
    shorten_retention(rig)
    rig.populate()
    rig.start_load()
    changing = [rig.spawn(keep_changing, depot) for depot in depots]
    for _ in range(2):
        time.sleep(seconds / 6)
        down(rig, [rig.rng.choice(rig.nodes)], "kill", 0.5)
    for thread in changing:
        thread.join(120)
    restart_all(rig)  # so that no cache hides what is on the disks
    read_copies(rig, depots, "stock", "final")


def rare_sweep(rig, seconds):
    """Large removals are made while no sweep runs, and have expired when the first one does."""
    depots = rig.reserve(world.DEPOTS[:4])
    rig.populate()
    rig.start_load()
    answers = rig.each(lambda depot: churn(rig, depot, random.Random(f"{rig.seed} stock {depot}"), 0), depots)
    read_copies(rig, depots, "stock")
    time.sleep(RETENTION)
    shorten_retention(rig)
    restart_all(rig)
    rig.each(lambda answer: await_sweep(rig, answer), answers)
    time.sleep(RETENTION)
    read_copies(rig, depots, "stock")
    restart_all(rig)
    read_copies(rig, depots, "stock", "final")


# Zeroed pages

def zero(rig, file, at):
    with open(file, "r+b") as opened:
        opened.seek(at)
        opened.write(bytes(min(PAGE, file.stat().st_size - at)))
    rig.log("damage", file=str(file.relative_to(rig.machines.scratch)), way="zero", at=at, t0=rig.now())


def align_records(rig, depot, copy):
    """Pads writes until one record of the log starts on a page and another on the next block. Returns the log and that page, or None.
    A reader that takes zeros for unused room then meets no broken record. By chance that is one page in about 800."""
    def write(padding):
        before = log.stat().st_size
        rig.change(depot, remove={"stock": [["p" * padding, "", ""]]})  # which is not there, but takes room in the log
        return log.stat().st_size - before

    def reach(place, slack):
        while (left := place - log.stat().st_size) > 3 * small:
            grown = write(min(2000, max(200, int((left - 2 * small) / slope / 2))))
            if grown <= 0:
                return False  # the store has begun another log
        usual = write(200) if left >= 2 * small + 10 else small
        if (left := place - log.stat().st_size) >= usual:
            write(200 + int((left - usual - 1) / slope))
        return 0 <= place - log.stat().st_size <= slack

    for _ in range(10):
        rig.change(depot)
        log = max(folder_of(rig, depot, copy).glob("db/*.log"), key=lambda file: file.stat().st_mtime)
        small = min(write(200), write(200))
        slope = max(1, round((write(1200) - small) / 1000))
        block = (log.stat().st_size + 2 * PAGE) // BLOCK * BLOCK + BLOCK
        page = next((page for page in range(block - 3 * PAGE, block, PAGE) if reach(page, 4)), None)
        if page and reach(block, 6):
            for _ in range(10):
                rig.change(depot)
            return log, page
    return None


def zeroed(rig, seconds):
    """A page of each copy on one node reads as zeros: at random, and just between two records of a log."""
    depots = rig.reserve(rig.rng.sample(world.DEPOTS, 2))
    for node in rig.nodes:
        rig.machines.configure(node, "store.log", "64MiB")  # since trimming writes to the log between the padded records
    rig.populate()
    rig.start_load()
    for depot, copy in zip(depots, COPIES):
        time.sleep(5)
        node, aligned = rig.peers[depot][copy], align_records(rig, depot, copy)
        rig.strike([node], "kill")
        if aligned and aligned[0].exists():
            zero(rig, *aligned)
            rig.log("evidence", of="zeroed_between_records", count=1)
        for folder in sorted((rig.machines.data(node) / "peers").iterdir()):
            files = sorted(file for file in folder.rglob("*") if file.is_file() and file.stat().st_size and "damaged" not in file.parts)
            if folder.name != depot:
                file = rig.rng.choices(files, [10 if file.suffix == ".log" else 1 for file in files])[0]
                zero(rig, file, rig.rng.randrange(file.stat().st_size) // PAGE * PAGE)
        rig.faults[node]["disk"] = "damaged"
        rig.restore([node])
        settle(rig, node)
        read_copies(rig, depots, "ledger")


# Two bad disks

def flip_middle(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 4
    with open(file, "r+b") as opened:
        opened.write(data)


def two_disks(rig, seconds):
    """Five peers lose writes on both disks, each in another way, while the nightly backups go on. An operator then restores them."""
    def fill(depot, batches, rows):
        rng = random.Random(f"{rig.seed} {depot} {batches}")
        for _ in range(batches):
            rig.change(depot, {"stock": [[rng.randbytes(16).hex(), "", ""] for _ in range(rows)]})

    def nightly(depot):
        (backups / depot).mkdir(parents=True, exist_ok=True)
        return machines.command("backup", "--cluster", machines.folder, "--at", depot, backups / depot / "nightly.zip")

    def first_backup(depot):
        t0 = rig.now()
        nightly(depot)
        return rig.log("backup", at=depot, t0=t0), (backups / depot / "nightly.zip").read_bytes()

    def bring_back(depot):
        """From what the nightly backups have left. Should that fail, a spare is used, so that the run can go on."""
        (backup, good), home = saved[depot], machines.home(rig.peers[depot]["primary"])
        spare = machines.scratch / f"{depot}.zip"
        spare.write_bytes(good)
        left = next((file for file in (backups / depot).iterdir() if file.read_bytes() == good), backups / depot / "nightly.zip")
        for file in (left, spare):
            for copy in COPIES:
                shutil.rmtree(folder_of(rig, depot, copy), ignore_errors=True)
            done = machines.command("restore", file, home)
            backup.setdefault("restored", done.stdout + done.stderr)
            if f"at version {rig.versions[depot]}" in done.stdout + done.stderr and not done.returncode:
                return

    machines, backups = rig.machines, rig.machines.scratch / "backups"
    depots = rig.reserve([depot for depot in world.DEPOTS if rig.peers[depot]["primary"] in rig.nodes[::2]][:5])
    flipped_log, bad_table, emptied, cut_logs, rotten = depots
    rig.populate()
    rig.start_load()
    rig.each(lambda depot: fill(depot, 3, 10), depots)
    rig.snapshot(old_node := rig.peers[bad_table]["primary"])
    rig.each(lambda depot: fill(depot, *((10, 1000) if depot in (bad_table, rotten) else (60, 1))), depots, 5)
    saved = dict(zip(depots, rig.each(first_backup, depots)))  # a backup also moves the writes from the log to a table
    for depot in (flipped_log, cut_logs):
        fill(depot, 40, 1)
    tables = [wait_until(lambda: largest(folder_of(rig, *copy), "db/*.sst"), PATIENCE) for copy in ((bad_table, "replica"), (rotten, "primary"))]

    lost = rig.log("fault", node=None, how="lost", peers=depots, t0=rig.now())
    rig.lost |= set(depots)
    for depot in (flipped_log, cut_logs):  # These are saved from the replica, so that the primary's log stays as it is.
        event = rig.log("backup", **rig.exchange(depot, "GET", "/backup", copy="replica", save=backups / depot / "nightly.zip"))
        saved[depot] = event, (backups / depot / "nightly.zip").read_bytes()
    flip_middle(tables[1])
    nightly(rotten)
    rig.strike(rig.nodes, "term")
    flip_middle(largest(folder_of(rig, flipped_log, "primary"), "db/*.log"))
    flip_middle(largest(folder_of(rig, bad_table, "replica"), "db/*.sst"))
    for peer, copy in [(flipped_log, "replica"), (bad_table, "primary"), (emptied, "primary"), (emptied, "replica"), (rotten, "replica")]:
        shutil.rmtree(folder_of(rig, peer, copy))
    (machines.scratch / f"old-{old_node}" / "peers" / bad_table).rename(folder_of(rig, bad_table, "primary"))
    for copy in COPIES:
        log = largest(folder_of(rig, cut_logs, copy), "db/*.log")
        log.write_bytes(log.read_bytes()[:log.stat().st_size // 2])
    rig.log("evidence", of="disks_ruined", count=len(depots))
    rig.revive(rig.nodes[1::2])
    wait_until((folder_of(rig, bad_table, "replica") / "damaged").exists, 2 * CHECKING)
    rig.revive(rig.nodes[::2])
    rig.await_serving(rig.nodes)

    for _ in range(3):
        for depot in depots:
            rig.spawn(rig.ask, {"kind": "ledger", "peer": depot}, rig.rng.choice(world.PEERS))
            for copy in COPIES:
                rig.status(depot, copy)
                rig.spawn(rig.ask, {"kind": "stock", "peer": depot}, copy=copy)
        time.sleep(2)
    rig.each(nightly, [flipped_log, bad_table, emptied, cut_logs])
    time.sleep(DEADLINE)

    rig.strike(rig.nodes, "kill")
    rig.each(bring_back, depots)
    rig.lost.clear()
    rig.restore(rig.nodes)
    lost["t1"] = lost["revived"] = rig.now()
    for depot in depots:  # The writer is not told of the skip, and sends the version of its last write.
        rig.log("skip", at=depot, before=rig.versions[depot], version=rig.status(depot, "primary")["version"])
        rig.change(depot)
    read_copies(rig, depots, "stock", "final")


# A write whose confirmation is lost

def unconfirmed(rig, seconds):
    """As `orphan`, but a write is sure to be under way, and its confirmation is sure to be lost. So it also tests a replica that does not show it."""
    depots = rig.reserve(world.DEPOTS[:2])
    rig.populate()
    rig.start_load()
    for depot in depots:
        time.sleep(3)
        primary, replica = (rig.peers[depot][copy] for copy in COPIES)
        with rig.cut("partner", [(replica, primary)]):
            writing = rig.spawn(rig.change, depot)
            time.sleep(0.3)
            answers = [rig.ask({"kind": "ledger", "peer": peer}, copy="replica") for peer, copy in rig.copies(primary)[::-1] if copy == "primary"]
            rig.log("evidence", of="unconfirmed_writes", count=int(writing.is_alive()))
            rig.hit([replica], "kill")
            time.sleep(DEADLINE)  # or the dead node's kernel would deliver the confirmation once the cut is mended
        time.sleep(DEADLINE)  # after which the cut excuses no refusal
        for answer in answers:
            if verdict_of(answer).get("status") == "complete":
                rig.ask(answer["spec"], copy="primary", repeats=answer)
        rig.restore([replica])
        writing.join(PATIENCE)


# A slow link

def slow_link(rig, seconds):
    """Writes of 8 MB cross a link of 200 Mbit/s, and then a copy with an empty disk catches up over it."""
    depot, = rig.reserve([rig.rng.choice(world.DEPOTS)])
    primary, replica = (rig.peers[depot][copy] for copy in COPIES)
    for node in rig.nodes:
        rig.machines.configure(node, "store.log", "64MiB")  # so that the catch-up is by the log's large entries
    rig.populate()
    rig.start_load()
    rig.machines.throttle(primary, replica, 200)
    for number in range(7):
        ids = range(number * 1000, number * 1000 + 1000)
        notes = [[id, base64.b64encode(rig.rng.randbytes(6000)).decode()] for id in ids]
        rig.change(depot, {"note": notes}, logged={"note": [[id] for id in ids]})
        rig.log("evidence", of="large_writes", count=1)
    try:
        lose_disk(rig, replica, "empty")
    finally:
        rig.log("evidence", of="throttled_megabytes", count=rig.machines.throttled_bytes() // 10 ** 6)
    rig.change(depot)
    read_copies(rig, [depot], "note", "final")
