#!/usr/bin/env python3
"""The replica's data/ is a small file system, in a mount namespace of its own. It is filled during a write, and then
freed. The control does not fill it."""

import os
import subprocess

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site() as w:
        data = w.dir("n1") / "data"
        data.mkdir(exist_ok=True)
        w.start(
            "n1",
            prefix=(
                "unshare",
                "-m",
                "sh",
                "-c",
                'mount -t tmpfs -o size=300m none "$1" && cp -a "$2/." "$1" && shift 2 && exec "$@"',
                "sh",
                data,
                w.save(data),
            ),
        )
        w.up()
        w.rules("n0")
        filler = f"/proc/{w.procs['n1'].pid}/root{data}/filler"
        if trigger:
            subprocess.run(
                ["dd", "if=/dev/zero", f"of={filler}", "bs=1M", "count=301"], capture_output=True, check=False
            )
            need(any(w.write("n0", os.urandom(4000).hex()) is None for _ in range(30000)), "the disk never filled")
            os.unlink(filler)
        version = eventually(lambda: w.write("n0", "later"), 40)
        print("expected a write within 40 s of the disk having room; got", version, w.status("n1"))
        if not version:
            return "the peer takes no writes until an operator restarts the node"


main(case)
