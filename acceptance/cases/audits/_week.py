"""A consortium of three members, used through the command line as the manual shows."""

import csv
import datetime
import io
import json
import os
import re
import subprocess
import sys
import traceback
from pathlib import Path

from cluster import running
from common import peerlog

HEADERS = {
    "part": "id",
    "product": "id",
    "raw": "part",
    "outside": "supplier",
    "standard": "name",
    "bom": "assembly,part,supplier,quantity",
    "certificate": "part,standard,expires,issued",
    "revoked": "part,standard,day",
    "waiver": "part,maker,reason,by,until",
    "site_certificate": "holder,standard,number,issuer,issued,expires",
}


TODAY = datetime.datetime.now(datetime.UTC).date()


def day(offset):
    return str(TODAY + datetime.timedelta(offset))


def site(holder, standard="AS9100", until=900):
    return f"{holder},{standard},SC-1,Skycert,{day(-400)},{day(until)}"


def certificate(part, standard="AS9100", issued=-400, until=900):
    return f"{part},{standard},{day(until)},{day(issued)}"


def standard_rules(release=""):
    return Path(f"client/src/main/resources/org/peerlog/client/standard{release and '-' + release}.dl").read_text()


def edited(text, old, new):
    need(old in text, f"the rules have no {old}")
    return text.replace(old, new)


def need(condition, problem):
    if not condition:
        raise RuntimeError(problem)


class Week:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder

    def file(self, name, text):
        (self.folder / name).write_bytes(text.encode())
        return self.folder / name

    def command(self, *words):
        return peerlog(*words, must=False)

    def run(self, peer, *words, must=False):
        done = self.command(*words, "--cluster", self.cluster.folder, "--at", peer)
        shown = " ".join(each.name if isinstance(each, Path) else str(each) for each in words)
        print(f"$ peerlog {shown} --at {peer}   # exit {done.returncode}")
        if not must:
            print(done.stdout + done.stderr, end="")
        need(not must or done.returncode == 0, done.stderr)
        return done

    def sync(self, peer, *flags, must=True, verb="sync", **tables):
        """Each table is a list of CSV lines, without the header."""
        files = [self.file(f"{name}.csv", "\n".join([HEADERS[name], *lines]) + "\n") for name, lines in tables.items()]
        return self.run(peer, verb, *files, *flags, must=must)

    def sync_as_advised(self, file: Path, mapping: str = "") -> subprocess.CompletedProcess[str]:
        """Syncs a file at acme. If its columns are refused, pastes the refusal's lines and syncs it again."""
        done = self.run("acme", "sync", file, "--map", self.file("erp.conf", mapping))
        if lines := re.findall(r"(?m)^\w+\.ignore = .*", done.stderr):
            done = self.run("acme", "sync", file, "--map", self.file("erp.conf", "\n".join([mapping, *lines])))
        return done

    def install(self, peer, rules, must=True):
        return self.run(peer, "rules", "install", self.file("rules.dl", rules), must=must)

    def audit(self, *words, peer="acme"):
        """The exit code: 0 is a pass, 6 has findings and 3 is incomplete."""
        return self.run(peer, "audit", *words).returncode

    def form(self, *words, peer="acme"):
        done = self.run(peer, "query", "--format", "csv", "--form", *words)
        return done.returncode, list(csv.DictReader(io.StringIO(done.stdout)))

    def monitor(self, *words):
        """The digest of one more run."""
        self.run("acme", "monitor", "--state", self.folder / "monitor", "--deadline", "10s", *words)
        return json.loads(max((self.folder / "monitor" / "digests").glob("*.json")).read_text())


def main(case):
    """`case(week, trigger)` returns whether the product was right. Its docstring says what is expected."""
    os.environ.setdefault("PEERLOG_JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1")
    try:
        with running(["acme", "rivet-co", "smelt"], 2) as cluster:
            right = case(Week(cluster, cluster.folder.parent), "--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"Expected: {case.__doc__}\n" + ("Got that." if right else "BUG: got what is printed above."))
    sys.exit(0 if right else 1)
