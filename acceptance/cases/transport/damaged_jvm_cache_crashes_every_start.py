#!/usr/bin/env python3
""""A cache that does not fit is silently ignored" (docs/command-line.md), and a node recovers from "damage to any of its files".

A node makes the JVM's cache by itself, and the launcher renames it into place without a sync and uses it without a check.
With one page of it zeroed, as a power cut or a bad disk may leave it, every start of a node ends with SIGSEGV.
This works on a copy of the installation, and trains it first, which takes a minute or two.
"""

import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running



def main():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    subprocess.run([default_launcher(), "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds, if need be.
    built = Path(default_launcher()).parent / "server" / "target"
    with tempfile.TemporaryDirectory(prefix="peerlog-") as scratch:
        shutil.copy2(default_launcher(), scratch)
        shutil.copy2(built / "peerlog.jar", scratch)
        shutil.copytree(built / "lib", f"{scratch}/lib")
        os.environ["PEERLOG"] = f"{scratch}/peerlog"
        os.environ["PEERLOG_JAVA_OPTS"] = f"-Xmx384m -XX:ErrorFile={scratch}/crash-%p.log"
        subprocess.run([default_launcher(), "train"], check=True, stdout=subprocess.DEVNULL, timeout=600)
        cache = next(Path(scratch).glob("peerlog-*.aot"))
        sound, times = cache.read_bytes(), cache.stat()
        with running(["a"], 2) as cluster:
            cluster.down()
            exits = []
            try:
                for tenth in (1, 3, 5, 7, 9):
                    at = len(sound) * tenth // 10 // 4096 * 4096
                    cache.write_bytes(sound[:at] + bytes(4096) + sound[at + 4096:])
                    os.utime(cache, ns=(times.st_atime_ns, times.st_mtime_ns))
                    node = cluster.start_node("n0")
                    time.sleep(6)
                    exits.append(node.poll())
                    node.kill()
                    time.sleep(0.5)
            finally:
                cache.unlink(missing_ok=True)
            crashes = sum(code is not None for code in exits)
            return crashes > 0, f"with one zeroed page in the cache, {crashes} of 5 starts crashed; exit codes {exits}"


if __name__ == "__main__":
    os.environ["PEERLOG_NO_TRAINING"] = "1"
    try:
        is_broken, finding = main()
    except Exception:
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(("BUG: " if is_broken else "ok: ") + finding)
    sys.exit(int(is_broken))
