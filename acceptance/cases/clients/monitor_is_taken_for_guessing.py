"""B3421: a supplier adds 6,500 bought parts to a bill. The customer's monitor gets the customer denied for guessing.

With --control the supplier adds 4,500.
"""

from audits._week import main, need, site


def case(week, trigger):
    """The customer's queries are answered, the supplier's status is well, and the mended SHIM is resolved."""
    week.sync("smelt", part=["ECU", "PIN"], raw=["PIN"], bom=["ECU,PIN,smelt,1"], site_certificate=[site("smelt")])
    week.sync(
        "acme",
        part=["CAR", "SHIM", "BOLT"],
        raw=["BOLT"],
        site_certificate=[site("acme")],
        bom=["CAR,ECU,smelt,1", "CAR,SHIM,acme,1", "CAR,BOLT,acme,1"],
    )
    need(week.monitor()["findings"] == 1, "SHIM is not the one finding")

    lines = [f"ECU,LIB-{number},Softworks,1" for number in range(6_500 if trigger else 4_500)]
    week.sync("smelt", verb="load", outside=["Softworks"], site_certificate=[site("Softworks")], bom=lines)
    week.sync("acme", bom=["CAR,ECU,smelt,1", "CAR,BOLT,acme,1"], part=["CAR", "BOLT"])
    question = ("query", '?- status@smelt("PIN", Status).')
    need(week.audit("--all", "--by-product") == 0, "CAR does not pass")
    need(week.run("acme", *question).returncode == 0, "the query fails before the monitor has run")

    digest = week.monitor()
    is_resolved = any(each["kind"] == "resolved" for each in digest["changes"])
    codes = [week.run("acme", *question).returncode for _ in range(4)]
    status = week.run("smelt", "status")
    is_accused = "guesses are refused" in status.stdout + status.stderr
    print(f"resolved: {is_resolved}; the queries exit with {codes}; accused: {is_accused}")
    return is_resolved and not any(codes) and not is_accused


main(case)
