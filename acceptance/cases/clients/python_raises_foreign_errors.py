#!/usr/bin/env python3
"""Python's `sync` must take a pipe, as the command does, and a frame's ignored columns; or else raise a `PeerlogError`.

The control has a plain file, and columns of plain flags and of times with no zone.
"""

import os

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running

peerlog = python_client("pandas")
import pandas  # noqa: E402 (this Python may lack it until python_client has run)


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", ".decl f(k: text).")
        plain = cluster.folder / "f.csv"
        plain.write_text("k\nWIRE\n")
        pipe, inlet = os.pipe()
        os.write(inlet, plain.read_bytes())
        os.close(inlet)
        flags = pandas.DataFrame({"k": ["WIRE"], "flag": [True]})
        sources = {
            "a pipe": plain if CONTROL else f"/dev/fd/{pipe}",
            "flags after convert_dtypes()": flags if CONTROL else flags.convert_dtypes(),
            "an ignored time with a zone": flags.assign(
                stamp=pandas.Timestamp("2027-01-04 12:00", tz=None if CONTROL else "UTC")
            ),
        }
        acme, foreign = peerlog.connect("acme", cluster=cluster.folder), []
        for name, source in sources.items():
            try:
                outcome = acme.sync({"f": source})
            except Exception as failure:
                outcome = failure
                if not isinstance(failure, peerlog.PeerlogError):
                    foreign.append(name)
            print(f"{name}: expected a report or a PeerlogError; got {outcome!r}")
        return f"no PeerlogError for {foreign}" if foreign else None


conclude(case)
