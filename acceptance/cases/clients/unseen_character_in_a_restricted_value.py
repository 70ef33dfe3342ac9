"""A listed value ends in a zero-width space, as text that is pasted from a web page can. It then matches nothing."""

from _trace import CONTROL, FOREVER, conclude, members, site


def case():
    with members("acme") as all_:
        all_.load(
            "acme",
            part=["DOOR", "SHIM"],
            raw=["SHIM"],
            bom=["DOOR,SHIM,acme,1"],
            site_certificate=site("acme"),
            declaration=[f"*,acme,svhc,none,{FOREVER},D-1", f"SHIM,acme,svhc,lead,{FOREVER},D-2"],
        )
        # The control has a no-break space, which is trimmed.
        loaded = all_.load(
            "acme", restricted=["svhc,lead" + ("\u00a0" if CONTROL else "\u200b") + ",REACH"], must=False
        )
        print(loaded.stdout, loaded.stderr)
        if loaded.returncode == 2 and not CONTROL:
            return None  # A lot or a part with such an end is refused too.
        if all_.ask("acme", "screen", "svhc")[0] == 0:
            return "the list is saved with no warning, and the screen passes a part that is declared as lead"


conclude(case)
