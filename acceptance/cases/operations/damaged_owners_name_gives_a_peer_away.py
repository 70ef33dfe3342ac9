"""B1552: one bad bit in a peer's name in `owners.txt` lets the administrator give the peer another owner.

The bit goes bad at the primary, which is running. In the control the file is sound, and the node refuses the directory.
"""

from _operations import Site, main
from world import eventually


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.cli("authority", "admit", w.auth, w.request("other", "y"))
        w.install("other", True)
        w.up()
        w.rules("n0", ".decl f(k: text).")
        w.add(f=[["private"]])
        owners = w.dir("n0") / "owners.txt"
        if trigger:
            owners.write_text("z" + owners.read_text()[1:])
        stranger = w.top / "stranger"
        w.cli("owner", "place", stranger, "x", "--primary", w.dir("n0"), "--replica", w.dir("n1"))
        w.cli("authority", "place", w.auth, stranger / "placement.txt", "--new-owner")
        request = w.request("theirs")
        w.cli("owner", "place", stranger, "x", "--primary", w.dir("n0"), "--replica", request, "--former-is-off")
        w.cli("authority", "admit", w.auth, request, stranger / "placement.txt")
        w.install("theirs", True)
        w.install("other")
        w.start("theirs")
        token = eventually(lambda: w.cli("owner", "token", stranger, must=False).stdout.strip(), 20)
        rows = token and eventually(lambda: w.query("n0", token=token)[1], 20)
        return f"another key has made an owner's token, and read {rows}" if token else None


main(case)
