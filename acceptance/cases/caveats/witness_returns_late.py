#!/usr/bin/env python3
"""Both of x's machines go back to snapshots while z, which has read a later write, is off. x is written again, and z returns.
The owner then gives the write up. The control alters z's notes, which must stop nothing."""

from _caveats import Site, main, need


def case(trigger):
    with Site(("x", "y", "z"), 4) as w:
        w.up()
        w.rules("n0")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        lost = [w.write("n0", key) for key in ("a", "b", "seen")][-1]
        need("seen" in w.ask("z", "?- f@x(K).")[1], "z has not read the write")
        w.stop_all("n0", "n1", "n2", "n3")
        for note in need(list((w.dir("n2") / "witnessed").iterdir()), "z has no note") if not trigger else ():
            content = bytearray(note.read_bytes())
            for start in range(0, len(content), 36):  # The length of a note of x.
                content[start + 9] ^= 1  # The version.
            note.write_bytes(content)
        for node in ("n0", "n1") if trigger else ():
            w.put_back(w.dir(node))
        w.start("n0", "n1")
        w.need("n0", "n1")
        need(w.write("n0", "new"), "no write")
        w.start("n2", "n3")
        w.need("n2", "n3", peer="z")
        served = [w.query(node)[0] == "complete" for node in ("n0", "n1")]
        if not trigger:
            return not all(served) and "a witness stops a peer with a false note"
        if any(served):
            return "x answers without a write that a running node has seen"
        w.go_on("n0", "n1")
        w.need("n0", "n1")
        need(w.write("n0", "newer"), "no write")
        w.stop_all("n0", "n1")
        w.up()
        return w.query("n1", as_of={"x": lost})[0] != "incomplete" and "the lost version names another state"


main(case)
