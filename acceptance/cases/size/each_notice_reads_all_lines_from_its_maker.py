"""A member loads 2,000 alerts about a maker's parts that it does not buy itself. Each reads all 200,000 lines that it buys from that maker.

In the control, the alerts are about parts that it buys.
"""

import threading
import time

from _size import CONTROL, SITE, conclude, load, one_core_nodes

LINES, NOTICES, PATIENCE = 200_000, 2_000, 60

with one_core_nodes(["acme", "mill"], 2, "2g") as cluster:
    load(
        cluster,
        "acme",
        site_certificate=[["acme", *SITE]],
        part=[[f"P-{i}"] for i in range(LINES // 100)],
        bom=(f'["P-{i // 100}","BAR-{i}","mill",1]' for i in range(LINES)),
    )
    notices = [
        [f"N-{i}", f"{'BAR' if CONTROL else 'INGOT'}-{i}", "mill", "HEAT-1", "cracks", "2025-01-01"]
        for i in range(NOTICES)
    ]
    replies, began = [], time.monotonic()

    def send():
        try:
            replies.append(load(cluster, "acme", notice=notices))
        except OSError:
            pass  # The node is stopped while it still checks them.

    loading = threading.Thread(target=send, daemon=True)
    loading.start()
    loading.join(PATIENCE)
    print(f"{'saved' if replies else 'not saved'} after {time.monotonic() - began:.1f} s")
    is_saved = bool(replies)
conclude(f"{NOTICES} notices are saved within {PATIENCE} s", not is_saved and f"no reply after {PATIENCE} s")
