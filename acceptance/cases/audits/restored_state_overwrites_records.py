"""The monitor's state.json is damaged, and is restored from the night before, as its message advises.

Control: the restored file is the latest.
"""

from _week import day, main, need, site


def case(w, trigger):
    """a refusal, or else every signed record is kept, and the finding that came back is told."""
    folder = w.folder / "monitor"
    state = folder / "state.json"
    w.sync("rivet-co", part=["PIN"], raw=["PIN"])
    w.sync("acme", part=["DOOR"], bom=["DOOR,PIN,rivet-co,1"], site_certificate=[site("acme")])
    w.monitor()
    backup = state.read_bytes()
    w.sync("rivet-co", certificate=[f"PIN,AS9100,{day(900)},{day(-1)}"])
    need([each["kind"] for each in w.monitor()["changes"]] == ["resolved"], "the second digest should resolve PIN")
    records = {each: each.read_bytes() for each in (folder / "records").iterdir()}
    if not trigger:
        backup = state.read_bytes()

    state.write_bytes(b"")
    need(w.run("acme", "monitor", "--state", folder).returncode == 2, "an empty state should be refused")
    state.write_bytes(backup)
    w.sync("rivet-co", "--allow-removals", certificate=[])
    last = w.run("acme", "monitor", "--state", folder)
    need(trigger or last.returncode == 0, "the latest state should be taken")
    lost = [each.name for each, content in records.items() if each.read_bytes() != content]
    print("Signed records that were overwritten:", lost)
    return not lost and (last.returncode == 2 or "1 new" in last.stdout)


main(case)
