"""A second import, which calls a product's components empty, takes quadratic time.

In the control the first import calls them empty too.
"""

import time

from _stress import CONTROL, conclude, send
from cluster import running

NAMES = [f"P{i}" for i in range(50_000)]


def document(are_empty):
    parts = [{"id": name, "maker": "acme"} | ({"bill": []} if are_empty else {}) for name in NAMES]
    return {
        "products": [
            {
                "id": "TOP",
                "parts": [{"id": "TOP", "maker": "acme", "bill": [[name, "acme", 1] for name in NAMES]}, *parts],
            }
        ]
    }


with running(["acme", "beta"], 2, "-Xmx1g") as cluster:
    began = time.monotonic()
    status, reply = send(cluster, "acme", "POST", "/import", document(CONTROL))
    first = time.monotonic() - began
    if status != 200:
        raise RuntimeError(f"the first import gave {status}: {reply[:200]}")
    patience = max(10, 3 * first)
    second = send(cluster, "acme", "POST", "/import", document(True), timeout=patience)[0]
    print(f"the first import took {first:.1f} s; the second gave {second} (0 is no reply)")
conclude(
    "the second import is about as quick as the first", second != 200 and f"it gave {second} within {patience:.0f} s"
)
