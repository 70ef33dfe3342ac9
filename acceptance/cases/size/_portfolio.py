"""A member with 100 products over many raw parts, in kits of 100 that one supplier makes."""

from _size import SITE, load

PRODUCTS = [f"P-{i:04d}" for i in range(100)]
UNKNOWN_PART = "R-0000007"


def fill(cluster, parts, lines=()):
    """All parts pass but UNKNOWN_PART, which has no bill and is not raw. `lines` are more of the mill's bills."""
    kits = parts // 100
    load(
        cluster,
        "mill",
        site_certificate=[["mill", *SITE]],
        part=(f'["{kind}-{i:07d}"]' for kind, count in (("K", kits), ("R", parts)) for i in range(count)),
        raw=(f'["R-{i:07d}"]' for i in range(parts) if i != 7),
        bom=(
            line
            for some in ((f'["K-{i // 100:07d}","R-{i:07d}","mill",1]' for i in range(parts)), lines)
            for line in some
        ),
    )
    load(
        cluster,
        "acme",
        site_certificate=[["acme", *SITE]],
        part=[[name] for name in PRODUCTS],
        product=[[name] for name in PRODUCTS],
        bom=[[PRODUCTS[i % 100], f"K-{i:07d}", "mill", 1] for i in range(kits)],
    )


def rules_of(cluster, peer):
    with cluster.request(peer, "GET", "/rules") as reply:
        return reply.read().decode()


def is_right(portfolio):
    return portfolio.is_complete and [row[0] for row in portfolio.rows] == [UNKNOWN_PART]
