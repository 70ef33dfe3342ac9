"""A screen of a million declared parts ends with `limit` on a heap of 512 MiB, where their portfolio is complete.

That is a quarter of the usual portfolio, on a quarter of the usual heap. The control has 200,000 parts.
"""

from _size import CONTROL, SITE, ask, conclude, load, one_core_nodes

PARTS = 200_000 if CONTROL else 1_000_000
PRODUCTS = [f"P-{i:04d}" for i in range(100)]
KITS = PARTS // 100


def declared(maker):
    return [["*", maker, "origin", "DE", "2099-01-01", "D-1"]]


with one_core_nodes(["acme", "mill"], 2, "512m") as cluster:
    load(
        cluster,
        "mill",
        site_certificate=[["mill", *SITE]],
        declaration=declared("mill") + [["R-0000007", "mill", "origin", "KP", "2099-01-01", "D-2"]],
        part=(f'["{kind}-{i:07d}"]' for kind, count in (("K", KITS), ("R", PARTS)) for i in range(count)),
        raw=(f'["R-{i:07d}"]' for i in range(PARTS)),
        bom=(f'["K-{i // 100:07d}","R-{i:07d}","mill",1]' for i in range(PARTS)),
    )
    load(
        cluster,
        "acme",
        site_certificate=[["acme", *SITE]],
        declaration=declared("acme"),
        restricted=[["origin", "KP", "embargo"]],
        part=[[name] for name in PRODUCTS],
        product=[[name] for name in PRODUCTS],
        bom=[[PRODUCTS[i % 100], f"K-{i:07d}", "mill", 1] for i in range(KITS)],
    )
    portfolio = ask(cluster, "acme", "portfolio", 110)
    print("portfolio:", portfolio)
    if not portfolio.is_complete:
        raise RuntimeError(f"the portfolio gave {portfolio}")
    screen = ask(cluster, "acme", "screen", 150, keep=True, topic="origin")
    print("screen:", screen)
conclude(
    "a complete screen, whose one row is R-0000007",
    (screen.status, [row[0] for row in screen.rows]) != ("complete", ["R-0000007"]) and str(screen),
)
