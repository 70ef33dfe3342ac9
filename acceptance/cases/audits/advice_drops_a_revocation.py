"""revoked.csv has a past expiry date, and the member takes the refusal's first advice. Control: its last."""

import re

from _week import HEADERS, Week, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """the sync is refused, or PIN fails."""
    w.sync("acme", part=["PIN"], raw=["PIN"], site_certificate=[site("acme")])
    revoked = w.file("revoked.csv", f"{HEADERS['revoked']},Expiry date\nPIN,AS9100,{day(-30)},{day(-5)}\n")
    done = w.run("acme", "sync", revoked)
    if advice := re.findall(r'columns\.\w+ = "[^"]*"|ignore = \[[^]]*]', done.stderr):
        done = w.run("acme", "sync", revoked, "--map", w.file("erp.conf", f"revoked.{advice[0 if trigger else -1]}"))
    return done.returncode == 2 or w.audit("PIN") == 6


main(case)
