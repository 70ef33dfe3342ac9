"""The report of `where-used` does not say whose products it covers. Control: the command's own output is read."""

from _week import main, need, site


def case(w, trigger):
    """words that say that only acme's products are covered. Rivet Co took part, and its HINGE has the part too."""
    w.sync(
        "rivet-co",
        part=["PIN", "HINGE"],
        raw=["PIN"],
        bom=["HINGE,PIN,rivet-co,1"],
        site_certificate=[site("rivet-co")],
    )
    w.sync("acme", part=["LEAF"], raw=["LEAF"], site_certificate=[site("acme")])
    record, report = w.folder / "recall.json", w.folder / "recall.html"
    asked = w.run("acme", "query", "--record", record, "--form", "where-used", "PIN", "rivet-co")
    need(asked.returncode == 0 and w.command("report", record, "-o", report).returncode == 0, "there is no report")
    shown = report.read_text().partition("</style>")[2].partition("<script")[0] if trigger else asked.stderr
    print(shown)
    return "cover" in shown.lower()


main(case)
