"""A supplier leaves the bills and `outside`, but old lots still name it. A dry run says nothing, and every recall is then incomplete."""

from _lots import INCOMPLETE, door, files, main


def steps(acme, rivet, trigger):
    acme.given(door("PIN,pinworks") | files(raw=["PIN"], outside=["pinworks"]))
    night = files(bom=["DOOR,PIN,newpin,2"], outside=["newpin"] if trigger else ["newpin", "pinworks"])
    if acme.refuses(night, "--dry-run") or (
        trigger and "pinworks" in acme.said.replace("- pinworks", "").replace("- DOOR, PIN, pinworks", "")
    ):
        return True
    acme.given(night)
    print("expected: a warning of the unknown supplier, or a complete answer")
    return acme.command("recalls") != INCOMPLETE


if __name__ == "__main__":
    main(steps)
