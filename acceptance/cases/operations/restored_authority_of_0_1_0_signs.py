#!/usr/bin/env python3
"""A member is removed. The authority's folder is then restored from a backup that was taken before the upgrade."""

import shutil

from _operations import Site, main
from releases import RELEASE_0_1_0, launcher_of
from world import NEW


def case(trigger):
    with Site(peers=("x", "y", "z"), nodes=3, launcher=launcher_of(RELEASE_0_1_0) if trigger else NEW) as w:
        shutil.copytree(w.auth, w.top / "backup")
        w.launcher = NEW
        w.cli("authority", "remove", w.auth, "--peer", "z", "--directory-is-latest")
        w.install("n0")
        shutil.rmtree(w.auth)
        shutil.copytree(w.top / "backup", w.auth)
        done = w.cli("authority", "admit", w.auth, w.request("new", peers="newcomer"), must=False)
        print(f"$ peerlog authority admit   (exit {done.returncode})\n{done.stdout}{done.stderr}")
        return done.returncode == 0 and "the restored folder has signed a second directory 2, with the removed member"


main(case)
