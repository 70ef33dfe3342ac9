#!/usr/bin/env python3
"""Saves what a build's node writes, less its keys, and a backup, as a fixture for StoredFormatsTest."""

import argparse
import zipfile

from small_cluster import RULES, run, small_cluster

LEFT_OUT = {"node.key", "node.log", "LOG", "smelt", "forge", "scratch"}
LOTS = ".decl shipment(part: text, lot: text, customer: text, day: date)."


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher")
    parser.add_argument("folder", help="where to put disk-FORMAT.zip")
    parser.add_argument("--base-port", default=7400)
    options = parser.parse_args()
    with small_cluster(options.launcher, options.base_port) as cluster:
        node = cluster.folder / "nodes/n0"
        cluster.call("acme", "PUT /rules", RULES + LOTS)
        cluster.call("acme", "POST /facts", {"add": {"shipment": [["DOOR", "Guß 1", "Air", "2027-01-04"]]}})
        cluster.call("forge", "POST /query", {"query": "?- heavy@acme(I)."}, "replica")
        cluster.call("acme", "POST /tokens", {"name": "dana", "role": "auditor"})
        run(options.launcher, "backup", "--cluster", cluster.folder, "--at", "acme", node / "backup.zip")
        run(options.launcher, "cluster", "down", cluster.folder)
        number = (node / "data/peers/acme/FORMAT").read_text().split()[-1]
        path = f"{options.folder}/disk-{number}.zip"
        # disclosures-run.txt is dated 1970, which a zip file can't hold.
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, strict_timestamps=False) as fixture:
            for file in sorted(node.rglob("*")):
                if file.is_file() and not LEFT_OUT & set(file.relative_to(node).parts):
                    fixture.write(file, file.relative_to(node))


if __name__ == "__main__":
    main()
