"""B1593: `rules install -` exits with 0, and keeps an own rule that was deleted from the text.

In the control the text is in a file.
"""

from _operations import Site, main
from common import peerlog


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        standard = w.cli("rules", "standard").stdout
        w.rules("n0", standard + 'accepted("ISO9001").\n')
        source = "-" if trigger else w.file("rules.dl", standard)
        done = peerlog("rules", "install", source, "--cluster", w.c, "--at", "x", input=standard, must=False)
        return None if done.returncode == 2 and "--discard-own-rules" in done.stderr else f"it said: {done.stderr}"


main(case)
