#!/usr/bin/env python3
"""Installs an archive with the commands of 0.1.0's manual, and a newer one with those of docs/install.md, under a
scratch root. Each archive holds its release's launcher and jars. Set PEERLOG_ARCHIVE to use a whole one for the newer."""

import os
import re
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

from _operations import NEW, main
from releases import RELEASE_0_1_0, launcher_of

OF_0_1_0 = (
    "mkdir /opt/peerlog && tar xzf peerlog-VERSION-linux-x86_64.tar.gz -C /opt/peerlog --strip-components=1"
    " && ln -s /opt/peerlog/peerlog /usr/local/bin/"
)


def version_of(launcher):
    return subprocess.run([launcher, "--version"], capture_output=True, text=True, check=True).stdout.split()[1]


def install(launcher, command, root, archive=None):
    version, home = version_of(launcher), Path(launcher).parent
    file = root / f"peerlog-{version}-linux-x86_64.tar.gz"
    if archive:
        shutil.copy(archive, file)
    else:
        jars = home / "server/target" if (home / "pom.xml").exists() else home
        with tarfile.open(file, "w:gz", compresslevel=0) as tar:
            for part in (home / "peerlog", jars / "peerlog.jar", jars / "lib"):
                tar.add(part, f"peerlog-{version}/{part.name}")
    command = command.replace("VERSION", version)
    code = subprocess.run(["bash", "-c", re.sub(r"/(opt|usr/local)\b", rf"{root}/\1", command)], cwd=root).returncode
    print(f"$ {command}   (exit {code})")
    return code


def case(trigger):
    documented = re.search(r"\| the archive \| `([^`]*)`", Path("docs/install.md").read_text())
    if not documented:
        raise RuntimeError("docs/install.md has no command for the archive")
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch)
        for folder in ("opt", "usr/local/bin"):
            (root / folder).mkdir(parents=True)
        install(launcher_of(RELEASE_0_1_0), OF_0_1_0 if trigger else documented[1], root)
        code = install(NEW, documented[1], root, os.environ.get("PEERLOG_ARCHIVE"))
        got = version_of(root / "opt/peerlog/peerlog")
        print(f"expected: the command fails, or /opt/peerlog/peerlog is {version_of(NEW)}; got {got}")
        return (
            code == 0 and got != version_of(NEW) and f"the install succeeded, and the unit and the PATH still run {got}"
        )


main(case)
