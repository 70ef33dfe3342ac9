"""product.csv breaks off after 5 of its 90 rows, with no line break. Control: after 5 of 100."""

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """the portfolio still fails."""
    products = [f"K-{i:03}" for i in range(90 if trigger else 100)]
    lines = [f"{each},PIN,Alder,1" for each in products] + [f"{products[-1]},NUT,Birch,1"]
    sites = [site("acme"), site("Alder")]
    w.sync("acme", part=products, product=products, outside=["Alder", "Birch"], site_certificate=sites, bom=lines)
    w.run("acme", "sync", w.file("product.csv", "\n".join(["id", *products[:5]])))
    return w.audit("--all") == 6


main(case)
