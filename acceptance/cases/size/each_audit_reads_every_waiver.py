"""The audit of a product with one part reads all 100,000 waivers of the asked peer, of which none is about it.

In the control, the peer has ten waivers.
"""

from _size import CONTROL, SITE, ask, conclude, load, one_core_nodes

WAIVERS = 10 if CONTROL else 100_000

with one_core_nodes(["acme", "mill"], 2, "2g") as cluster:
    load(cluster, "mill", part=[["BAR"]], raw=[["BAR"]], site_certificate=[["mill", *SITE]])
    load(
        cluster,
        "acme",
        part=[["PUMP"]],
        bom=[["PUMP", "BAR", "mill", 1]],
        site_certificate=[["acme", *SITE]],
        waiver=(f'["OLD-{i}","mill","legacy stock","quality","2099-01-01"]' for i in range(WAIVERS)),
    )
    for _ in range(20):
        audit = ask(cluster, "acme", "upstream", part="PUMP")
    read = audit.verdict.get("stats", {}).get("facts_read", 0)
    print(f"the twentieth audit: {audit.status}, {audit.seconds * 1000:.0f} ms, {read} facts read")
conclude(
    "a complete audit that reads under 1,000 facts",
    (not audit.is_complete or read >= 1000) and f"{audit}, {read} facts read",
)
