"""Two real nodes, with a buyer, acme, and its supplier, rivet-co. Files and questions go through the command line."""

import sys
import tempfile
import traceback
from pathlib import Path

import cluster

FAR = "2099-12-31"
HEADERS = {
    "part": "id",
    "product": "id",
    "raw": "part",
    "outside": "supplier",
    "bom": "assembly,part,supplier,quantity",
    "certificate": "part,standard,issued,expires",
    "site_certificate": "holder,standard,number,issuer,issued,expires",
    "lot_input": "part,lot,input,maker,input_lot",
    "shipment": "part,lot,customer,day",
    "notice": "id,part,maker,lot,kind,day",
    "declaration": "part,maker,topic,value,until,document",
    "restricted": "topic,value,list",
}
PASSED, REFUSED, INCOMPLETE, FINDINGS = 0, 2, 3, 6


def files(**tables):
    """Each table is a list of lines, and gets its standard header."""
    return {f"{name}.csv": "\n".join([HEADERS[name], *rows]) + "\n" for name, rows in tables.items()}


def notice(part, maker, lot, day="2026-03-02"):
    return f"N-1,{part},{maker},{lot},cracks,{day}"


def declared(part, maker, value, topic="svhc", until=FAR):
    return f"{part},{maker},{topic},{value},{until},letter"


def door(holds="PIN,rivet-co", lot="H-77", topic="svhc", restricts="lead"):
    """acme's one product, of which it has shipped S-1. That has one lot of one bought part."""
    return files(
        part=["DOOR"],
        product=["DOOR"],
        bom=[f"DOOR,{holds},2"],
        lot_input=[f"DOOR,S-1,{holds},{lot}"],
        shipment=["DOOR,S-1,Northern Air,2026-02-02"],
        declaration=[declared("*", "acme", "none", topic)],
        restricted=[f"{topic},{restricts},our list"],
    )


def pins(**tables):
    """rivet-co makes PIN, which has no bill."""
    return files(part=["PIN"], raw=["PIN"], **tables)


class Member:
    def __init__(self, nodes, name, may_refuse):
        self.nodes, self.name, self.may_refuse = nodes, name, may_refuse
        self.said = ""

    def command(self, *words, shown=None):
        done = self.nodes.command(*words, "--cluster", self.nodes.folder, "--at", self.name)
        self.said = done.stdout + done.stderr
        print(
            f"{self.name}$ peerlog {shown or ' '.join(map(str, words))}\n{self.said}exit code {done.returncode}",
            flush=True,
        )
        return done.returncode

    def write(self, contents):
        folder = Path(tempfile.mkdtemp(dir=self.nodes.folder.parent))
        for name, text in contents.items():
            (folder / name).write_bytes(text.encode())
        return folder

    def run(self, contents, *options, command="sync"):
        """Gives all the files to one command. `erp.conf` is the mapping file, and a table's name starts with `table-`."""
        folder = self.write(contents)
        words = [folder / name for name in contents if name != "erp.conf" and not name.startswith("table-")]
        words += ["--map", folder / "erp.conf"] * ("erp.conf" in contents)
        code = self.command(command, *words, *options, shown=" ".join([command, *contents, *options]))
        if code not in (PASSED, REFUSED):
            raise RuntimeError("the command failed")
        return code == PASSED

    def given(self, contents, *options, command="sync"):
        if not self.run(contents, *options, command=command):
            raise RuntimeError("sound files were refused")

    def refuses(self, contents, *options, command="sync"):
        """A refusal is a right outcome with the trigger, and never in the control."""
        is_saved = self.run(contents, *options, command=command)
        if not is_saved and not self.may_refuse:
            raise RuntimeError("the control's files were refused")
        return not is_saved

    def finds(self, *words, why):
        print(f"expected: a finding, since {why}", flush=True)
        code = self.command(*words)
        if code not in (PASSED, FINDINGS):
            raise RuntimeError("the answer was not complete")
        return code == FINDINGS


def main(steps):
    """`steps(acme, rivet, trigger)` says whether the product was right."""
    trigger = "--control" not in sys.argv
    try:
        with cluster.running(["acme", "rivet-co"], 2, "-Xmx512m") as nodes:
            is_right = steps(Member(nodes, "acme", trigger), Member(nodes, "rivet-co", trigger), trigger)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("right" if is_right else "the bug shows")
    sys.exit(0 if is_right else 1)
