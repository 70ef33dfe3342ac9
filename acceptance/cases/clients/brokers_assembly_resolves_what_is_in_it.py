"""B3420: a member's assembly is bought from a non-member from now on. The monitor resolves the revoked part in it.

With --control the assembly is the buyer's own before it moves to the non-member, which is B1233.
"""

from audits._week import day, main, need, site


def case(week, trigger):
    """WIRE stays open, as out of sight."""
    maker = "rivet-co" if trigger else "acme"
    week.sync(
        "acme",
        part=["DOOR"],
        outside=["Broker"],
        site_certificate=[site("acme"), site("Broker")],
        bom=["DOOR,SHIM,smelt,1"],
    )
    week.sync(
        "smelt",
        part=["SHIM", "WIRE"],
        raw=["SHIM", "WIRE"],
        site_certificate=[site("smelt")],
        revoked=[f"WIRE,AS9100,{day(-9)}"],
    )
    week.sync(maker, verb="load", part=["GEARBOX"], bom=["GEARBOX,WIRE,smelt,1"], site_certificate=[site(maker)])
    week.sync("acme", verb="load", bom=[f"DOOR,GEARBOX,{maker},1"])
    need([each["part"] for each in week.monitor()["changes"]] == ["WIRE"], "WIRE is not the one finding")

    week.sync("acme", part=["DOOR"], bom=["DOOR,SHIM,smelt,1", "DOOR,GEARBOX,Broker,1"])
    digest = week.monitor()
    need(digest["status"] == "complete", "the second run is not complete")
    return [each["part"] for each in digest["out_of_sight"]] == ["WIRE"] and digest["findings"] == 1


main(case)
