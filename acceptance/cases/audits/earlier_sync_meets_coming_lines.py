"""A file with a coming line is synced, and then again by 0.2.0. Control: again by today's command line."""

import subprocess

from _week import HEADERS, Week, day, main
from cluster import default_launcher
from releases import RELEASE_0_2_0, launcher_of


def case(w: Week, trigger: bool) -> bool:
    """the second sync is saved."""
    launcher = launcher_of(RELEASE_0_2_0) if trigger else default_launcher()
    w.sync("acme", part=["DOOR"], outside=["Alder"])
    bill = w.file("bom.csv", f"{HEADERS['bom']},From\nDOOR,BOLT,Alder,1,\nDOOR,PIN,Alder,1,{day(30)}\n")
    sync = ["sync", "--map", w.file("erp.conf", "bom.columns.valid_from = From"), bill]
    w.run("acme", *sync, must=True)
    return subprocess.run([launcher, *sync, "--cluster", w.cluster.folder, "--at", "acme"], check=False).returncode == 0


main(case)
