"""B1354: `peerlog rules upgrade` fails at a peer whose facts are written all the time.

In the control nothing else writes.
"""

import threading

from _operations import Site, main, standard_rules


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0", standard_rules("0.2.0-units"))
        ended = threading.Event()

        def feed() -> None:
            while trigger and not ended.wait(0.01):
                w.add(part=[["A"]])

        writer = threading.Thread(target=feed)
        writer.start()
        done = w.show("rules", "upgrade")
        ended.set()
        writer.join()
        return done.stderr if done.returncode else None


main(case)
