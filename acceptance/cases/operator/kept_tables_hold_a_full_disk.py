"""B3032: kept tables give no room back until an audit brings new records, so the peer refuses writes that would fit.

A buyer's node keeps a portfolio of 120,000 parts. Its disk then comes to have 31 MiB free, and so a write needs 5 MiB more.
The kept tables have more than that. The node is given a minute, in which no audit is asked, as between two nights.
With --control the portfolio is asked `fresh`, so that the same disk holds no kept tables.
It needs the right to mount a tmpfs, in a mount namespace of its own.
"""

import json
import os
import shutil
import subprocess
import time

from _ops import TRIGGER, Site, in_own_mounts, main, need, own_disk
from world import eventually

MIB = 1 << 20
PRODUCTS, LINES = 240, 500


def size_of(folder):
    return sum(file.stat().st_size for file in folder.glob("*") if file.exists())


def portfolio(w):
    request = (
        {"form": "portfolio", "deadline_ms": 180_000}
        if TRIGGER
        else {"form": "portfolio", "deadline_ms": 100_000, "fresh": True}
    )
    code, reply = w.http("n0", "acme", "POST", "/query", request, timeout=200)
    verdict = json.loads(reply.splitlines()[-1])
    need(code == 200 and verdict["status"] == "complete", verdict)
    return verdict["stats"]


def case():
    with Site(peers=("acme", "other", "forge", "more"), nodes=4) as w, own_disk(w.dir("n0") / "data", "2g") as disk:
        return on(w, disk)


def on(w, disk):
    w.up()
    parts = [os.urandom(24).hex() for _ in range(PRODUCTS * LINES)]
    listed = "".join(f"{part}\n" for part in parts)
    w.at(
        "forge",
        "load",
        "--skip-check",
        "names",
        *w.files(
            part="id\n" + "".join(f"KIT{i}\n" for i in range(PRODUCTS)) + listed,
            raw="part\n" + listed,
            bom="assembly,part,supplier,quantity\n"
            + "".join(f"KIT{i // LINES},{part},forge,1\n" for i, part in enumerate(parts)),
            site_certificate="holder,standard,number,issuer,issued,expires\nforge,AS9100,1,cert,2024-01-01,2099-01-01\n",
        ),
    )
    w.load(
        "acme",
        part="id\nJET\n",
        bom="assembly,part,supplier,quantity\n" + "".join(f"JET,KIT{i},forge,1\n" for i in range(PRODUCTS)),
    )
    for _ in range(2):
        portfolio(w)
    time.sleep(2)
    kept = size_of(disk / "kept")
    need(kept > 8 * MIB or not TRIGGER, f"only {kept} bytes were kept")

    # The stores, the kept tables or 8 MiB in their place, and 31 MiB.
    stores = shutil.disk_usage(disk).used - kept
    subprocess.run(["mount", "-o", f"remount,size={stores + max(kept, 8 * MIB) + 31 * MIB}", disk], check=True)
    print(f"kept: {kept / MIB:.0f} MiB, free: {shutil.disk_usage(disk).free / MIB:.0f} MiB")

    def write():
        return w.http("n0", "acme", "POST", "/facts", {"add": {"standard": [["ISO 9001"]]}})

    if eventually(lambda: write()[0] == 200, 60):
        return None
    print(write())
    return (
        f"a minute later data/kept still has {size_of(disk / 'kept') / MIB:.0f} MiB, "
        f"the disk has {shutil.disk_usage(disk).free / MIB:.0f} MiB free, and every write gets 503"
    )


in_own_mounts()
main(case)
