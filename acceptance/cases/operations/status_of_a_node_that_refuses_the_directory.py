"""B1553: `peerlog status` says that all is well with a peer whose nodes refuse the directory, and are cut off.

x's owner has a new key, and x's operator misses the step with `owners.txt`. In the control that step is taken.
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
        for peer, copies in w.peers.items():
            w.rules(copies["primary"], peer=peer)
        w.cli("owner", "place", w.top / "new", "x", "--primary", w.dir("n0"), "--replica", w.dir("n1"))
        w.cli("authority", "place", w.auth, w.top / "new/placement.txt", "--new-owner")
        for node in () if trigger else ("n0", "n1"):
            (w.dir(node) / "owners.txt").write_text("")
            w.install(node)
        for node in ("n2", "n3"):
            w.stop(node)
            w.install(node)
            w.start(node)
            w.need("n2", "n3", peer="y")
        if eventually(lambda: w.query("n2", "y", "?- f@x(K).")[0] == "complete", 15):
            return None
        print("y asks x:", w.query("n2", "y", "?- f@x(K).")[2].get("missing"))
        print("x asks y:", w.query("n0", "x", "?- f@y(K).")[2].get("missing"))
        return None if w.show("status").returncode else "all is well with a member that nobody links to"


main(case)
