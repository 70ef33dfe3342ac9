"""A snapshot of a replica's data/ is copied over that folder. Control: the folder is deleted first."""

import json
import shutil
import signal

from world import World, conclude, eventually


def case(trigger):
    with World() as w:
        primary, replica = w.peers["x"]["primary"], w.peers["x"]["replica"]
        data = w.dir(replica) / "data"

        def log():
            return json.loads(w.http(replica, "x", "GET", "/disclosures")[1])["disclosures"]

        def read(entries):
            w.need(primary, replica)
            if w.query(replica, token=w.peers["x"]["auditor_token"])[1] != ["secret"]:
                raise RuntimeError("the auditor read nothing")
            if not eventually(lambda: len(log()) >= entries, 20):
                raise RuntimeError("the read was not logged")
            return log()

        w.start(primary, replica)
        w.need(primary, replica)
        w.rules(primary)
        w.write(primary, "secret")
        first = read(1)
        w.procs[replica].send_signal(signal.SIGSTOP)
        shutil.copytree(data, w.top / "snapshot")
        w.procs[replica].send_signal(signal.SIGCONT)
        before = read(len(first) + 1)
        w.stop(replica)
        if not trigger:
            shutil.rmtree(data)
        shutil.copytree(w.top / "snapshot", data, dirs_exist_ok=True)
        w.start(replica)
        w.need(primary, replica)
        after = log()
        if len(after) < len(before) and not any("lost" in entry for entry in after):
            return f"the log has {len(after)} of its {len(before)} entries, and no gap"
        return None


conclude(case)
