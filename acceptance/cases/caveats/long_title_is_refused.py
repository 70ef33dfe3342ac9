#!/usr/bin/env python3
"""A report has 60 lines of title, and an empty one, above its header. The control has 6."""

from _caveats import Site, certificates, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        title = "".join(f"Selection {number}: all plants\n" for number in range(60 if trigger else 6))
        synced = w.sync("x", part="id\nPIN\n", certificate=title + "\n" + certificates("PIN"))
        if synced.returncode == 2 and "the header lacks" in synced.stderr:
            return "the header is not found below a long title"
        need(synced.returncode == 0, "the sync failed in another way")
        return None


main(case)
