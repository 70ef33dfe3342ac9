"""One small supplier exports its bills only to those that need them, as the manual advises. A large portfolio then ends with `limit`.

The asker is among its readers, and it makes one of the million parts. In the control, its exports stay as they are.
"""

from _portfolio import fill, is_right, rules_of
from _size import CONTROL, SITE, ask, conclude, load, one_core_nodes

with one_core_nodes(["acme", "tiny", "mill"], 4, "512m", "--twins=0:1,2:3") as cluster:
    load(cluster, "tiny", part=[["SEAL"]], raw=[["SEAL"]], site_certificate=[["tiny", *SITE]])
    fill(cluster, 1_000_000, lines=[["K-0000003", "SEAL", "tiny", 1]])
    if not CONTROL:
        usual = ".export source, component, status,"
        rules = rules_of(cluster, "tiny")
        if usual not in rules:
            raise RuntimeError("the standard rules have another line of exports")
        cluster.put_rules(
            "tiny", rules.replace(usual, ".export source, component to tiny, mill, acme.\n.export status,")
        )
    portfolio = ask(cluster, "acme", "portfolio", 150, keep=True)
    print("portfolio:", portfolio)
conclude("a complete portfolio with one finding", not is_right(portfolio) and str(portfolio))
