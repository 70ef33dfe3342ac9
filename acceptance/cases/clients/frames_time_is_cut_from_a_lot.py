"""B3424: lots are known by the time at which they were poured. A DataFrame's are cut to the day, and a recall passes.

With --control the same frame is written with `to_csv`, and that file is loaded.
"""

import datetime

from audits._week import HEADERS, day, main, site
from clients._clients import python_client

peerlog = python_client("pandas")
HEADERS["notice"] = "id,part,maker,lot,kind,day"
POURED = datetime.datetime(2026, 3, 2, 16, 40)


def case(week, trigger):
    """The recall finds DOOR SN-1, or the frame is refused."""
    import pandas

    week.sync(
        "smelt",
        part=["INGOT"],
        raw=["INGOT"],
        site_certificate=[site("smelt")],
        notice=[f"N-1,INGOT,smelt,{POURED},sulphur,{day(-9)}"],
    )
    week.sync("acme", part=["DOOR"], bom=["DOOR,INGOT,smelt,1"], site_certificate=[site("acme")])
    inputs = pandas.DataFrame(
        [("DOOR", "SN-1", "INGOT", "smelt", POURED)], columns=["part", "lot", "input", "maker", "input_lot"]
    )
    inputs.to_csv(file := week.folder / "lot_input.csv", index=False)
    with peerlog.connect("acme", cluster=week.cluster.folder) as acme:
        try:
            print(acme.load({"lot_input": inputs if trigger else file}))
        except (TypeError, ValueError, peerlog.RefusedError):
            return True
        recall = acme.recalls("DOOR", "SN-1")
        print(acme.query("?- lot_input(_, _, _, _, Lot).").rows, recall.rows, "passed:", recall.passed)
        return not recall.passed


main(case)
