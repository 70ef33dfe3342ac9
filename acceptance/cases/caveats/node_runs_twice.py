#!/usr/bin/env python3
"""The replica's folder is copied. The original runs on, cut off, with its ports set apart, and the clone takes its
address. The control starts no clone, so that the write is refused."""

import shutil
import signal
import subprocess
import sys
import time

from _caveats import Site, as_group, cut, main


def case(trigger, left_out=("pid",)):
    with Site() as w:
        link = w.port["n1"] + 1
        with open(w.dir("n1") / "node.conf", "a") as settings:
            settings.write("\nhttp.port = 23050\nlinks.port = 23051\n")
        w.port["clone"], w.port["n1"] = w.port["n1"], 23050
        relay = subprocess.Popen([sys.executable, "-c", RELAY, str(link), "23051"])
        try:
            w.start("n0")
            w.start("n1", prefix=as_group(1))
            w.need("n0", "n1")
            w.rules("n0")
            w.write("n0", "a")
            w.procs["n1"].send_signal(signal.SIGSTOP)
            shutil.copytree(w.dir("n1"), w.dir("clone"), ignore=shutil.ignore_patterns(*left_out))
            w.procs["n1"].send_signal(signal.SIGCONT)
            shutil.copy(w.dir("n0") / "node.conf", w.dir("clone"))
        finally:
            relay.kill()
            relay.wait()
        with cut((1, w.port["n0"] + 1)):
            if trigger:
                w.start("clone")
                w.paired("n0", "clone", seconds=25)
            version = w.write("n0", "later")
            time.sleep(5)
            status, rows, _ = w.query("n1")
        print(f"the write got version {version}. Expected it in any complete answer; the original gave", status, rows)
        if version and status == "complete" and "later" not in rows:
            return "a complete answer lacks a write that was acknowledged before it was asked for"


RELAY = """
import asyncio, sys
async def pipe(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
    finally:
        writer.close()
async def serve(reader, writer):
    try:
        back, forth = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
        await asyncio.gather(pipe(reader, forth), pipe(back, writer))
    except OSError:
        writer.close()
async def run():
    await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()
asyncio.run(run())
"""


if __name__ == "__main__":
    main(case)
