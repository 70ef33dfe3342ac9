"""B1561: restoring an old backup, and then a better one, brings back versions that were forgotten.

Both backups are from before the order, and the nodes' folders survive. In the control only the better one is restored.
"""

import re
import shutil

from _operations import Site, main
from world import eventually


def restore(w: Site, backup: str, loses_writes: bool) -> None:
    w.down()
    for node in w.port:
        shutil.rmtree(w.dir(node) / "data/peers/x")
    w.cli("restore", w.top / backup, w.dir("n0"))
    w.start("n0", "n1")
    if loses_writes:
        if not (asked := eventually(lambda: re.search(r"--go-on-from ([0-9a-f-]+)", str(w.status("n0"))), 60)):
            raise RuntimeError("no signature is asked for")
        w.cli("authority", "place", w.auth, w.sign("n0", "n1", "--go-on-from", asked[1]))
        w.install("n0")
    w.need("n0", "n1")
    if not eventually(lambda: all(w.query(node)[0] == "complete" for node in w.port), 30):
        raise RuntimeError("the peer does not answer")


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.at("backup", w.top / "old.zip")
        mistake = w.add(f=[["secret"]])
        w.http("n0", "x", "POST", "/facts", {"remove": {"f": [["secret"]]}})
        w.at("backup", w.top / "better.zip")
        w.at("forget", "--before", mistake + 1)
        w.add(f=[["later"]])
        if trigger:
            restore(w, "old.zip", loses_writes=True)
        restore(w, "better.zip", loses_writes=not trigger)  # What it lacks may have been signed away.
        answers = [w.query(node, as_of={"x": mistake})[:2] for node in w.port]
        print(answers)
        return "a forgotten version is read again" if any(rows for _, rows in answers) else None


main(case)
