"""While any audit is incomplete, the monitor does not warn of a waiver's end, nor of a non-member's site certificate's.

Control: the audit is complete.
"""

from _week import day, main, need, site


def case(w, trigger):
    """the digest warns of PIN and TAPE, which both fail in 6 days, by the word of members in reach."""
    w.sync("rivet-co", part=["PIN"], raw=["PIN"])
    w.sync(
        "acme",
        part=["DOOR"] + ["HATCH"] * trigger,
        bom=["DOOR,PIN,rivet-co,1", "DOOR,TAPE,Stickwell,1"] + ["HATCH,KNOB,Knobs Ltd,1"] * trigger,
        outside=["Stickwell"],
        waiver=[f"PIN,rivet-co,Inspected,Quality,{day(5)}"],
        site_certificate=[site("acme"), site("Stickwell", until=5)],
    )
    need({row["Part"] for row in w.form("expiring", "DOOR", "30")[1]} == {"PIN", "TAPE"}, "both should be expiring")
    return {each["part"] for each in w.monitor()["changes"] if each["kind"] == "expiring"} == {"PIN", "TAPE"}


main(case)
