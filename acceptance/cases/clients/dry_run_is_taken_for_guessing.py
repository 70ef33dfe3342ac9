"""B3425: a dry run of a bill with 6,500 of the buyer's own numbers gets the buyer denied at that supplier for a day.

With --control the same file is really synced and audited, with no dry run.
"""

from audits._week import main, need, site


def case(week, trigger):
    """The buyer's queries are still answered, and the supplier's status does not accuse it."""
    week.sync("smelt", part=["ECU", "PIN"], raw=["PIN"], bom=["ECU,PIN,smelt,1"], site_certificate=[site("smelt")])
    week.sync("acme", part=["CAR"], bom=["CAR,ECU,smelt,1"], site_certificate=[site("acme")])
    question = ("query", '?- status@smelt("PIN", Status).')
    need(week.run("acme", *question).returncode == 0, "the query fails before the dry run")

    lines = ["CAR,ECU,smelt,1", *(f"CAR,M-{number},smelt,1" for number in range(6_500))]
    week.sync("acme", *["--dry-run"] * trigger, bom=lines)
    week.audit("--all", "--by-product")
    codes = [week.run("acme", *question).returncode for _ in range(4)]
    status = week.run("smelt", "status")
    return not any(codes) and "guesses are refused" not in status.stdout + status.stderr


main(case)
