"""A query whose 1.5 million rows are complete ends with `limit` at the asked node once a test keeps only 100 of them.

It depends on how fast the supplier answers, so it is asked up to eight times.
In the control, the test is left out.
"""

import sys

from cluster import running

KITS = 15_000
MILL = ".decl line(kit: text, part: text).\n.export line."
ACME = """.decl product(id: text).
.decl bom(product: text, kit: text).
.export product, inside.
inside(A, P) :- bom(A, K), line@mill(K, P)."""


def case():
    with running(["acme", "idle", "mill"], 4, "-Xmx192m") as cluster:
        cluster.put_rules("acme", ACME)
        cluster.put_rules("mill", MILL)
        cluster.write(
            "acme",
            {"product": [[f"P-{n}"] for n in range(100)], "bom": [[f"P-{n % 100}", f"K-{n:07}"] for n in range(KITS)]},
        )
        cluster.load_csv(
            "mill", "line", ("kit,part\n" + "".join(f"K-{n // 100:07},R-{n:07}\n" for n in range(KITS * 100))).encode()
        )
        test, wanted = ("", KITS * 100) if "--control" in sys.argv else (', starts_with(Part, "R-00000")', 100)
        for _ in range(2 if "--control" in sys.argv else 8):
            answer = cluster.query("acme", f"?- product(Product), inside(Product, Part){test}.", deadline_ms=60_000)
            print(answer.status, answer.missing, len(answer.rows), "rows")
            if answer.status != "complete" or len(answer.rows) != wanted:
                return True
        return False


try:
    shows = case()
except Exception as error:
    print(f"could not be set up: {error!r}")
    sys.exit(2)
print("the bug shows" if shows else "all is right")
sys.exit(1 if shows else 0)
