"""Two real nodes, a buyer (acme) and a supplier (rivet-co), whose LATCH is certified and whose PIN has expired."""

import json
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import cluster

HEADERS = {
    "part": "id",
    "product": "id",
    "raw": "part",
    "outside": "supplier",
    "standard": "name",
    "bill_unit": "part,unit",
    "bom": "assembly,part,supplier,quantity",
    "certificate": "part,standard,expires,issued",
    "revoked": "part,standard,day",
    "site_certificate": "holder,standard,number,issuer,issued,expires",
}


def site(holder):
    return f"{holder},AS9100,1,Registrar,2024-01-01,2099-12-31"


def certificate(part, standard="AS9100"):
    return f"{part},{standard},2099-12-31,2024-01-01"


def csv(relation, rows):
    """A text is a whole file. A list is the rows under the usual header."""
    return rows if isinstance(rows, str) else "\n".join([HEADERS[relation], *rows]) + "\n"


def document(product, *parts):
    """CycloneDX. Each part is a number and its supplier. As generators do, it gives every leaf an empty entry."""
    return json.dumps(
        {
            "bomFormat": "CycloneDX",
            "specVersion": "1.6",
            "version": 1,
            "metadata": {"component": {"type": "device", "bom-ref": product, "name": product}},
            "components": [
                {"type": "device", "bom-ref": name, "name": name, "supplier": {"name": maker}} for name, maker in parts
            ],
            "dependencies": [
                {"ref": product, "dependsOn": [name for name, _ in parts]},
                *({"ref": name, "dependsOn": []} for name, _ in parts),
            ],
        }
    )


def need(condition, what):
    if not condition:
        raise RuntimeError(f"could not be set up: {what}")


class Member:
    def __init__(self, nodes, name):
        self.nodes, self.name, self.said = nodes, name, ""

    def other(self, name):
        return Member(self.nodes, name)

    def files(self, texts):
        folder = Path(tempfile.mkdtemp(dir=self.nodes.folder.parent))
        for name, text in texts.items():
            (folder / name).write_text(text, encoding="utf-8")
        return [folder / name for name in texts]

    def command(self, *arguments):
        """Whether it was taken. Any failure but a refusal ends the case."""
        done = self.nodes.command(*arguments, "--cluster", self.nodes.folder, "--at", self.name)
        self.said = done.stdout + done.stderr
        print(
            f"{self.name}$ peerlog",
            *(getattr(each, "name", each) for each in arguments[:9]),
            f"\n{self.said}exit code {done.returncode}",
            flush=True,
        )
        need(done.returncode in (0, 2) or "send it again" in self.said, "the command failed")
        return done.returncode == 0

    def sync(self, *options, command="sync", **relations):
        return self.command(
            command, *self.files({f"{name}.csv": csv(name, rows) for name, rows in relations.items()}), *options
        )

    def load(self, *options, **relations):
        return self.sync(*options, command="load", **relations)

    def given(self, **relations):
        need(self.sync(**relations), "the first facts were refused")

    def imports(self, product, *parts):
        return self.command("import", *self.files({f"{product}.json": document(product, *parts)}))

    def standard_rules(self):
        return self.nodes.command("rules", "standard").stdout

    def add_rules(self, own):
        need(
            self.command("rules", "install", *self.files({"rules.dl": self.standard_rules() + own + "\n"})),
            "the rules were refused",
        )

    def http(self, method, path, body=None, kind="application/json", **options):
        """The reply, or None for a refusal."""
        try:
            reply = self.nodes.call(
                self.name, method, path, body.encode() if isinstance(body, str) else body, kind, **options
            )
        except cluster.Refused as refusal:
            print(f"{method} {path}: {refusal}", flush=True)
            return None
        print(f"{method} {path}: 200 {json.dumps(reply)[:400] if path != '/tokens' else ''}", flush=True)
        return reply

    def form(self, name, **parameters):
        answer = self.nodes.call(
            self.name, "GET", f"/forms/{name}" + (f"?{urlencode(parameters)}" if parameters else "")
        )
        print(
            f"got: {name} {' '.join(parameters.values())} is {answer['status']}, with {answer.get('findings')} findings"
        )
        for row in answer["rows"][:10]:
            print(" ", row)
        return answer

    def passes(self, product=None):
        """With no product, it audits them all."""
        answer = self.form("upstream", part=product) if product else self.form("portfolio")
        return answer["status"] == "complete" and answer["findings"] == 0

    def total(self, product, part):
        """None if there is none."""
        totals = [row[2] for row in self.form("quantities", part=product)["rows"] if row[0] == part]
        return totals[0] if totals and not isinstance(totals[0], str) else None

    def rows(self, query):
        rows = sorted(self.nodes.query(self.name, query, token="owner").rows, key=str)
        print(f"got: {query} {rows}")
        return rows

    def during(self, load, write):
        """Runs `write` once `load` has begun to compare its rows. Returns what each returned."""
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(load)
            while not any(
                each["phase"] in ("comparing", "checking")
                for each in self.nodes.call(self.name, "GET", "/load")["loads"]
            ):
                need(not loading.done(), "the load ended too soon")
                time.sleep(0.005)
            written = write()
            return loading.result(), written


def main(case):
    """`case(acme, trigger)` says whether the product was right, and its docstring what is expected."""
    try:
        with cluster.running(["acme", "rivet-co"], 2, "-Xmx512m") as nodes:
            Member(nodes, "rivet-co").given(
                part=["PIN", "LATCH"],
                raw=["PIN", "LATCH"],
                certificate=["PIN,AS9100,2024-03-31,2021-04-01", certificate("LATCH")],
            )
            is_right = case(Member(nodes, "acme"), "--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("expected:", case.__doc__)
    print("right" if is_right else "the bug shows")
    sys.exit(0 if is_right else 1)
