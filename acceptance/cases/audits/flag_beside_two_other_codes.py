"""A register's column Approval has Y, N, P and ?, and PIN's is N. Control: it has only Y, N and P."""

from _week import HEADERS, Week, certificate, main


def case(w: Week, trigger: bool) -> bool:
    """the sync is refused, so that DOOR does not pass."""
    marks = {"DOOR": "Y", "PIN": "N", "NUT": "P", "BOLT": "?" if trigger else "P"}
    w.sync("acme", part=list(marks), raw=["PIN", "NUT", "BOLT"], bom=["DOOR,PIN,acme,1"])
    lines = "".join(f"{certificate(part)},{mark}\n" for part, mark in marks.items())
    w.run("acme", "sync", w.file("certificate.csv", f"{HEADERS['certificate']},Approval\n{lines}"))
    return w.audit("DOOR") == 6


main(case)
