"""While any audit is incomplete, the monitor never tells of a non-member's part. Control: the audit is complete."""

from _week import day, main, need, site


def case(w, trigger):
    """the second digest tells TAPE as new: acme is in reach, and shows that fault itself."""
    bom = ["DOOR,TAPE,Stickwell,1"] + ["HATCH,KNOB,Knobs Ltd,1"] * trigger  # Nobody has put Knobs Ltd in `outside`.
    w.sync(
        "acme",
        part=["DOOR"] + ["HATCH"] * trigger,
        bom=bom,
        outside=["Stickwell"],
        site_certificate=[site("acme"), site("Stickwell")],
    )
    w.monitor()
    w.sync("acme", revoked=[f"TAPE,AS9100,{day(-1)}"])
    need(w.audit("DOOR") == 6, "the door's own audit should be complete, and fail")
    return any(each["kind"] == "new" and each["part"] == "TAPE" for each in w.monitor()["changes"])


main(case)
