"""An export leaves out declarations that have run out. PIN's said lead, and the maker's `*` then covers PIN."""

from _lots import declared, door, main, pins


def steps(acme, rivet, trigger):
    star, lead = declared("*", "rivet-co", "none"), declared("PIN", "rivet-co", "lead", until="2026-06-30")
    acme.given(door())
    rivet.given(pins(declaration=[star, lead]))
    return rivet.refuses(pins(declaration=[star] if trigger else [lead, star])) or acme.finds(
        "screen", "svhc", why="PIN's last declaration says lead"
    )


if __name__ == "__main__":
    main(steps)
