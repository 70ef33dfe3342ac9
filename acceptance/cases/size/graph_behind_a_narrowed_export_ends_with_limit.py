"""A million parts of an open supplier lie behind one that exports its bills only to some. The portfolio ends with `limit`.

In the control, the go-between's exports stay as they are.
"""

from _portfolio import fill, is_right, rules_of
from _size import CONTROL, SITE, ask, conclude, load, one_core_nodes

with one_core_nodes(["acme", "dealer", "mill"], 4, "512m", "--twins=0:1,2:3") as cluster:
    fill(cluster, 1_000_000)
    kits = [["RACK", f"K-{i:07d}", "mill", 1] for i in range(10_000)]
    load(cluster, "dealer", part=[["RACK"]], bom=kits, site_certificate=[["dealer", *SITE]])
    load(cluster, "acme", part=[["HANGAR"]], product=[["HANGAR"]], bom=[["HANGAR", "RACK", "dealer", 1]])
    if not CONTROL:
        usual = ".export source, component, status,"
        rules = rules_of(cluster, "dealer")
        if usual not in rules:
            raise RuntimeError("the standard rules have another line of exports")
        narrowed = ".export source, component to dealer, acme.\n.export status,"
        cluster.put_rules("dealer", rules.replace(usual, narrowed))
    portfolio = ask(cluster, "acme", "portfolio", 150, keep=True)
    print("portfolio:", portfolio)
conclude("a complete portfolio with one finding", not is_right(portfolio) and str(portfolio))
