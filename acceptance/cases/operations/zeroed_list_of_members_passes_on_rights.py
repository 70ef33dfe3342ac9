"""B1558: a `members.txt` that reads as zeros passes a member's rights on to another owner's key.

In the control, one bit of the member's name is bad instead.
"""

from _operations import Site, main
from world import eventually


def case(trigger: bool) -> str | None:
    with Site(peers=("x", "p", "y", "q"), nodes=4) as w:  # x is on n0 and n1, and y on n2 and n3.
        for peer in "pq":
            w.cli("authority", "remove", w.auth, "--peer", peer)
            del w.peers[peer]
        for node in w.port:
            w.install(node)
        w.up()
        w.rules("n0", 'f("for y"). .export f to y.')
        w.cli("owner", "place", w.top / "new", "y", "--primary", w.dir("n2"), "--replica", w.dir("n3"))
        w.cli("authority", "place", w.auth, w.top / "new/placement.txt", "--new-owner")
        w.down()
        for node in ("n2", "n3"):
            (w.dir(node) / "owners.txt").write_text("")
        for node in w.port:
            w.install(node)
        for node in ("n0", "n1"):
            members = w.dir(node) / "members.txt"
            sound = members.read_bytes()
            members.write_bytes(bytes(len(sound)) if trigger else sound.replace(b"\ny ", b"\nq "))
        w.up()

        def outcome() -> str | None:
            _, rows, verdict = w.query("n2", "y", "?- f@x(K).")
            return "read" if rows else "denied" if "denied" in str(verdict.get("missing")) else None

        if not (result := eventually(outcome, 40)):
            raise RuntimeError("x does not answer")
        return "the new key reads what is exported to y" if result == "read" else None


main(case)
