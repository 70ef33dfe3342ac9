"""The monitor's other walks push the portfolio's records out of the kept tables, so the next night costs most of what the first did.

It has a quarter of the usual portfolio, on a quarter of the usual heap. Nothing is written between the nights.
In the control, only the portfolio is asked.
"""

from _portfolio import fill, is_right
from _size import CONTROL, ask, conclude, load, one_core_nodes

TOPICS = ["origin", "svhc"]

with one_core_nodes(["acme", "beta", "mill"], 4, "512m", "--twins=0:1,2:3") as cluster:
    fill(cluster, 1_100_000)
    load(cluster, "acme", restricted=[[topic, "banned", "list"] for topic in TOPICS])
    first = ask(cluster, "acme", "portfolio", 180, keep=True)
    if not CONTROL:
        print("recalls:", ask(cluster, "acme", "recalls", 180))
        for topic in TOPICS:
            print("screen:", ask(cluster, "acme", "screen", 180, topic=topic))
    second = ask(cluster, "acme", "portfolio", 180, keep=True)
if not (is_right(first) and is_right(second)):
    raise RuntimeError(f"the portfolios gave {first} and {second}")
before, after = (night.verdict["stats"]["bytes"] for night in (first, second))
print(
    f"the first night took {before:,} bytes, and the second {after:,}, with {second.verdict['stats']['confirmed']:,} parts confirmed"
)
conclude("the second night takes under a fifth of the bytes", after > before / 5 and f"it took {after / before:.0%}")
