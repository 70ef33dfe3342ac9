"""A member derives `bom` from a table of its own. A load of `lot_input` then scans that table for each input (P160).

With --control, that table has an index on its component.
"""

import time

from _forms import CONTROL, run, standard_rules
from cluster import running

ASSEMBLIES = 4000
OWN = "\n.decl erp(a: text, c: text, s: text, q: int).\nbom(A, C, S, Q) :- erp(A, C, S, Q), Q > 0.\n"


def seconds_to_load(cluster, table, header, rows):
    start = time.monotonic()
    cluster.load_csv("acme", table, "\n".join([header, *rows, ""]).encode())
    return time.monotonic() - start


def case():
    with running(["acme"], 2, "-Xmx384m") as cluster:
        cluster.put_rules("acme", standard_rules() + OWN + (".index erp(c).\n" if CONTROL else ""))
        cluster.write("acme", {"outside": [["mill"]]})
        lines = [f"A-{n // 3},C-{n},mill,1" for n in range(3 * ASSEMBLIES)]
        bills = seconds_to_load(cluster, "erp", "a,c,s,q", lines)
        rows = [f"A-{n},S-1,C-{3 * n},mill,H-{n + 1}" for n in range(ASSEMBLIES)]
        inputs = seconds_to_load(cluster, "lot_input", "part,lot,input,maker,input_lot", rows)
        times = f"{len(rows)} inputs took {inputs:.1f} s, and {len(lines)} lines of bills {bills:.1f} s"
        print(times)
        return [times] if inputs > max(3, 10 * bills) else []


run(case)
