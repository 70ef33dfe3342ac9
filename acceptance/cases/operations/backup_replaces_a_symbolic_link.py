#!/usr/bin/env python3
"""The nightly job saves to x.zip, which is a symbolic link to the file on the backup volume."""

import zipfile

from _operations import Site, main


def case(trigger):
    with Site() as w:
        w.up()
        w.rules("n0")
        (w.top / "volume").mkdir()
        kept, link = w.top / "volume/x.zip", w.top / "x.zip"
        w.at("backup", kept)
        link.symlink_to(kept)
        version = w.add(f=[["a"]])
        done = w.show("backup", link if trigger else kept)
        label = zipfile.ZipFile(kept).read("peerlog-backup.txt").decode().split()
        print(
            f"expected: a refusal, or version {version} on the volume; got version {label[-1]}, and a link: {link.is_symlink()}"
        )
        return done.returncode == 0 and int(label[-1]) != version and "the backup was not saved where the link leads"


main(case)
