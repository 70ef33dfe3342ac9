"""Under `Audit notes`, one certificate says OK and two say failed. Control: two say OK."""

from _week import HEADERS, Week, certificate, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    notes = {"BOLT": "OK", "NUT": "failed" if trigger else "OK", "PIN": "failed"}
    w.sync("acme", part=list(notes), raw=list(notes))
    lines = "".join(f"{certificate(part)},{note}\n" for part, note in notes.items())
    w.run("acme", "sync", w.file("certificate.csv", f"{HEADERS['certificate']},Audit notes\n{lines}"))
    return w.audit("PIN") == 6


main(case)
