#!/usr/bin/env python3
"""docs/command-line.md: `import` "reads CycloneDX", and "in CycloneDX, silence means 'unknown'"; a part leaves `raw` "when a later document
gives it contents".

A valid document with no list of components, such as a VEX, deletes the product's whole bill, or takes it out of `raw`, and exits with 0.
Valid documents are refused as if they were broken: one in which something depends on a service, and XML with an empty <components/>.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running


def peerlog(*arguments, must=True, timeout=120, **options):
    """Runs the command line. With `must`, a failure means that the case could not be set up."""
    done = subprocess.run([default_launcher(), *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if must and done.returncode != 0:
        raise RuntimeError(f"peerlog {' '.join(map(str, arguments))} gave {done.returncode}: {done.stderr}")
    return done


def standard_rules(cluster, *peers):
    rules = peerlog("rules", "standard").stdout
    for peer in peers:
        cluster.put_rules(peer, rules)


def main():
    with running(["acme"], 2) as cluster:
        standard_rules(cluster, "acme")
        cluster.write("acme", add={"part": [["PUMP"], ["SEAL"]], "raw": [["SEAL"]], "bom": [["PUMP", "SEAL", "acme", 1]]})

        def take(product, **rest):
            file = cluster.folder / "bom.json"
            file.write_text(json.dumps({"bomFormat": "CycloneDX", "specVersion": "1.5", "version": 1, **rest,
                                        "metadata": {"component": {"type": "device", "name": product, "bom-ref": "it"}}}))
            return peerlog("import", file, "--cluster", cluster.folder, "--at", "acme", must=False)

        wrong = []
        for product, query in (("PUMP", '?- bom("PUMP", P, S, Q).'), ("SEAL", '?- raw("SEAL").')):
            code = take(product, vulnerabilities=[{"id": "CVE-2021-44228", "affects": [{"ref": "it"}]}]).returncode
            if not cluster.query("acme", query, token="owner").rows:
                wrong.append(f"a VEX for {product} exits with {code}, and `{query}` no longer holds")
        done = take("APP", components=[{"type": "library", "name": "lib", "bom-ref": "lib"}], services=[{"name": "Stock", "bom-ref": "stock"}],
                    dependencies=[{"ref": "it", "dependsOn": ["lib", "stock"]}])
        if done.returncode != 0:
            wrong.append("with a service: " + done.stderr.split(": ", 2)[-1].strip())
        (cluster.folder / "bom.xml").write_text(
            '<bom xmlns="http://cyclonedx.org/schema/bom/1.5" version="1"><metadata><component type="device"><name>X</name></component></metadata>'
            '<components><component type="device"><name>Y</name><components/></component></components></bom>')
        done = peerlog("import", cluster.folder / "bom.xml", "--cluster", cluster.folder, "--at", "acme", must=False)
        if done.returncode != 0:
            wrong.append("with <components/>: " + done.stderr.split(": ", 1)[-1].strip())
        return "; ".join(wrong)


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
