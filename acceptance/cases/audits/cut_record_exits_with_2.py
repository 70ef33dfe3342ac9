"""`verify --offline` gives the code for bad arguments to a record or report that was cut short.

Control: a letter is changed.
"""

from _week import main, need, site


def case(w, trigger):
    """the exit code 5 for both, since neither is as it was signed."""
    w.sync("acme", part=["LEAF"], raw=["LEAF"], site_certificate=[site("acme")])
    record, report = w.folder / "leaf.json", w.folder / "leaf.html"
    need(w.audit("LEAF", "--record", record) == 0, "LEAF should pass")
    need(w.command("report", record, "-o", report).returncode == 0, "there should be a report")
    codes = []
    for file in (record, report):
        text = file.read_text()
        file.write_text(text[:-40] if trigger else text.replace("LEAF", "LEAD"))
        done = w.command("verify", "--offline", "--ca", w.cluster.folder / "ca.pem", file)
        print(f"{file.name}: exit {done.returncode}: {done.stdout}{done.stderr}")
        codes.append(done.returncode)
    return codes == [5, 5]


main(case)
