"""An unread column says No for one certificate, and has a remark for another."""

from _supplier import lines, main


def steps(acme, trigger):
    marks = {"NUT": "Yes", "ROD": "Yes (renewed)" if trigger else "Yes", "WIRE": "No"}
    rows = [f"{part},AS9100,2099-01-01,{mark}" for part, mark in marks.items()]
    files = {"part.csv": lines("id", marks), "raw.csv": lines("part", marks)}
    acme.refused = not acme.run("sync", files | {"certificate.csv": lines("part,standard,expires,In force", rows)})
    return acme.does_not_pass("WIRE", "its certificate is not in force")


if __name__ == "__main__":
    main(steps)
