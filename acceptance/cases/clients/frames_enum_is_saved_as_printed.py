"""B3423: a DataFrame's member of `class Country(str, Enum)` is saved as "Country.RU", and the screen passes.

The cell is equal to "RU". With --control it is that plain text.
"""

import enum

from audits._week import day, main, site
from clients._clients import python_client

peerlog = python_client("pandas")
Country = enum.Enum("Country", {"DE": "DE", "RU": "RU"}, type=str)


def case(week, trigger):
    """The screen finds RU, or the frame is refused."""
    import pandas

    week.sync("acme", part=["DOOR", "ORE"], raw=["ORE"], bom=["DOOR,ORE,acme,1"], site_certificate=[site("acme")])
    declared = pandas.DataFrame(
        {"part": ["DOOR", "ORE"], "maker": "acme", "topic": "origin", "until": day(90), "document": "D-1"}
    )
    with peerlog.connect("acme", cluster=week.cluster.folder) as acme:
        acme.load({"declaration": declared.assign(value=["DE", "RU"])})
        # Pandas 2 infers this type by itself.
        values = pandas.Series([Country.RU if trigger else "RU"], dtype=object)
        try:
            print(
                acme.load({"restricted": pandas.DataFrame({"topic": "origin", "value": values, "list": "sanctions"})})
            )
        except (TypeError, peerlog.RefusedError):
            return True
        screen = acme.screen("origin")
        print(acme.query("?- restricted(_, Value, _).").rows, screen.rows, screen.values, "passed:", screen.passed)
        return not screen.passed


main(case)
