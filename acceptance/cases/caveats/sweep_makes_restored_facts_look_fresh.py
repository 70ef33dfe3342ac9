"""A backup that lacks the last write is restored, and the owner signs for that. Once the earlier versions have expired and
the primary has restarted, an audit must still date x's facts by the backup's last write. In the control, none expires."""

import shutil
import time

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:

        def written_at() -> str | None:
            return w.form("x", "upstream?part=PIN")["written_at"].get("x")

        def has_expired() -> bool:
            return "version_gone" in str(w.query("n0", text='?- part("PIN").', as_of={"x": version}))

        w.up()
        w.standard("x")
        version = w.add("x", part=[["PIN"]], raw=[["PIN"]])
        loaded = written_at()
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        w.add("x", part=[["NUT"]], raw=[["NUT"]])
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            shutil.rmtree(w.dir(node) / "data" / "peers" / "x")
            with open(w.dir(node) / "node.conf", "a") as settings:
                settings.write("\nstore.retention = 3s\n" * trigger)
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        w.go_on("n0", "n1")
        w.up()
        if trigger:
            need(eventually(has_expired, 60), "none expired")
        time.sleep(3)  # For the sweep to end.
        w.stop("n0")  # It remembers the last time that it told.
        w.up()
        print(f"expected the time {loaded}; got {written_at()}")
        return "an audit takes the restore for a load" if written_at() != loaded else None


main(case)
