"""A reissued certificate runs out, and the status blames the revocation that it had lifted. Control: no revocation."""

from _week import certificate, day, main


def case(w, trigger):
    """the status is `expired on` yesterday."""
    w.sync(
        "acme",
        part=["PIN"],
        raw=["PIN"],
        revoked=[f"PIN,AS9100,{day(-1200)}"] * trigger,
        certificate=[certificate("PIN", issued=-1500, until=-1000), certificate("PIN", issued=-1100, until=-1)],
    )
    return w.form("upstream", "PIN")[1][0]["Status"] == f"expired on {day(-1)}"


main(case)
