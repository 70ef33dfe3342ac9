"""One bit of a spill file changes on the disk, and a complete answer then has a row that is not true.

The answer has 600,000 rows, and its client waits a few seconds before it reads them. In the control, nothing is damaged.
"""

import contextlib
import json
import os
import sys
import time
from pathlib import Path

from cluster import running

ROWS = 600_000
NOTE = "x" * 60


def spill_files(pid):
    found = []
    for each in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if Path(os.readlink(each)).name.startswith("spill"):
                found.append(each)
    return found


def flip_one_bit(pid):
    """Turns one "FAIL" into "GAIL", in the second half of a file that has the rows as they are sent."""
    for path in spill_files(pid):
        with open(path, "r+b", buffering=0) as file:
            content = file.read()
            place = content.find(b"FAIL", len(content) // 2)
            if place >= 0:
                os.pwrite(file.fileno(), b"G", place)


def case():
    with running(["acme"], 2, "-Xmx256m") as cluster:
        cluster.put_rules("acme", ".decl test(part: text, note: text, result: text).\n.export test.")
        cluster.load_csv(
            "acme", "test", ("part,note,result\n" + "".join(f"P-{n:07},{NOTE},FAIL\n" for n in range(ROWS))).encode()
        )
        request = json.dumps({"query": "?- test(Part, Note, Result).", "deadline_ms": 60_000}).encode()
        with cluster.request("acme", "POST", "/query", request, token="auditor") as response:
            pid = cluster.pid(cluster.peers["acme"]["primary"])
            log = cluster.node_folder(cluster.peers["acme"]["primary"]) / "node.log"
            sizes = [-1, 0]
            while sizes[-1] != sizes[-2] or not sizes[-1]:  # until the node has worked out all rows
                time.sleep(2)
                sizes.append(sum(path.stat().st_size for path in spill_files(pid)))
                if len(sizes) > 12:
                    raise RuntimeError(f"the answer did not spill: {sizes} {log.read_text()[-500:]}")
            if "--control" not in sys.argv:
                flip_one_bit(pid)
            lines = [json.loads(line) for line in response if line.strip()]
        rows = [row for line in lines for row in line.get("rows", [])]
        false = [row for row in rows if row[1:] != [NOTE, "FAIL"]]
        print(f"{lines[-1].get('status')}, {len(rows)} rows, of which these were never written: {false}")
        return bool(false) or (lines[-1].get("status") == "complete" and len(rows) != ROWS)


try:
    shows = case()
except Exception as error:
    print(f"could not be set up: {error!r}")
    sys.exit(2)
print("the bug shows" if shows else "all is right")
sys.exit(1 if shows else 0)
