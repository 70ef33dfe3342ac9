"""A reissue with the same last day is refused by `load`, and its advice is followed. Control: by `sync`."""

import re

from _week import Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """the command takes every option that its refusal names."""
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")], revoked=[f"PIN,AS9100,{day(-30)}"])
    verb, reissue = "load" if trigger else "sync", [certificate("PIN", issued=-3)]
    refusal = w.sync("acme", verb=verb, certificate=reissue, must=False).stderr
    options = re.findall(r"--skip-check [\w,]+|--[\w-]+", refusal)
    again = w.sync("acme", *" ".join(options).split(), verb=verb, certificate=reissue, must=False)
    return not options or again.returncode == 0


main(case)
