# B3127: every audit reads all of the asked peer's waivers, twice

- Status: mended
- Promises: P29, P103
- Tests: ManyWaiversTest, size/each_audit_reads_every_waiver.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Load 100,000 waivers about other parts, and audit a product that has one part.
- **Seen:** Each audit reads 232,265 facts and takes 0.35 s of the core, also the twentieth. It needs 9. With 300,000 waivers it takes 1.8 s.
- **Cause:** `EvidenceQuery.WAIVER_RULES` fetches `waived` with nothing bound, and again for its count.
- **Fix:** Ask for the waivers of the parts that are findings, at the verdict's version; or keep the parsed waivers until their relation is written.
- **How often:** 3 of 3.

## How it was mended

Once a query has fetched over 250 of a peer's waivers, later forms at that node leave them out of the query. `StoredWaivers` then reads those of each finding from the asked copy, at the verdict's version. A proof still fetches them, and so does a peer with rules of its own for waivers.
Asking for each part's waivers in the query was rejected: it costs a portfolio a lookup for each of its millions of parts, and loses the count by which a forged waiver is noticed. Counting the table for each request would read the disk on the event loop.

Cost: the first audit after a start is as slow as before. If the asked copy can't read the verdict's version, the answer is incomplete, where a query would have turned to the other copy. Waivers that are read in this way are not in `stats` or the disclosure log.
