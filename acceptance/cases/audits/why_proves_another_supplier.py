"""`why` proves a finding about one non-member with the line of another. Control: there is no other."""

from _week import main, need, site


def case(w, trigger):
    """the proof of "bought from non-member Tapeco" reaches the part by the component that names Tapeco."""
    w.sync(
        "acme",
        part=["DOOR", "HATCH"],
        outside=["Stickwell", "Tapeco"],
        site_certificate=[site("acme"), site("Stickwell")],
        bom=[f"DOOR,{'TAPE' if trigger else 'GLUE'},Stickwell,1", "HATCH,TAPE,Tapeco,1"],
    )
    done = w.run("acme", "why", "--row", "Status=bought from non-member Tapeco", "--form", "portfolio")
    need(done.returncode == 0, "there should be such a row")
    return any("component@" in line and "Tapeco" in line for line in done.stdout.splitlines())


main(case)
