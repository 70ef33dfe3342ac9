"""B1357: one flipped bit in `members.txt` gives an unchecked owner's key what is exported to that member by name.

In the control the file is not damaged.
"""

from _operations import Site, main
from world import eventually


def case(trigger: bool) -> str | None:
    with Site(peers=("x", "p", "y"), nodes=4) as w:  # x is on n0 and n1, and y on n2 and n3.
        w.up()
        w.rules("n0", ".decl f(k: text).\n.export f to y.\n")
        w.write("n0", "secret")
        w.down()
        w.cli("owner", "place", w.top / "other", "y", "--primary", w.dir("n2"), "--replica", w.dir("n3"))
        w.cli("authority", "place", w.auth, w.top / "other" / "placement.txt", "--new-owner")
        for node in ("n2", "n3"):
            (w.dir(node) / "owners.txt").unlink()
        for node in w.port:
            w.install(node)
            members = w.dir(node) / "members.txt"
            if trigger:
                members.write_text(members.read_text().replace("\ny ", "\nq "))
        w.up()
        if not eventually(lambda: w.query("n2", "y", "?- f@x(K).")[0] != 503, 20):
            raise RuntimeError("y does not answer")
        status, rows, verdict = w.query("n2", "y", "?- f@x(K).")
        print(status, rows, verdict["missing"])
        return "the new key reads the export" if rows else None


main(case)
