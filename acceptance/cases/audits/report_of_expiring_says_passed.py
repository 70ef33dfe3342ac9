"""The report of `expiring` says "no findings", and lists what runs out under "Passed". Control: the certificate has run out."""

from _week import certificate, main, need


def case(w, trigger):
    """the command, the report and `verify` agree on whether the answer has findings."""
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN", until=5 if trigger else -5)])
    record, page = w.folder / "record.json", w.folder / "page.html"
    asked = w.run("acme", "query", "--record", record, "--form", "expiring", "PIN", 30)
    need(asked.returncode == 0 and "PIN" in asked.stdout, "the pin should be listed")
    said = w.command("report", record, "-o", page).stderr
    said += w.command("verify", "--offline", "--ca", w.cluster.folder / "ca.pem", page).stdout
    print(said, [line for line in page.read_text().splitlines() if line.startswith("<h2>")])
    return not ("FINDINGS" in asked.stderr and ("no findings" in said or "<h2>Passed" in page.read_text()))


main(case)
