# Half an hour of all requests at once

Each crash and hang of 0.2.0 was mended against its own case. Nothing had run the kinds together, and `tools/abuse` sends no form, sync or import.
[`all_requests_at_once.py`](../acceptance/cases/stress/all_requests_at_once.py) does. Eight clients ask forms, a query and `why`, and four upload by five routes. The bills are chains, hubs, diamonds and loops of 30 to 30,000 parts, or up to 100,000 in an upload.
Three nodes have 512 MiB of heap each. CI runs it for a minute.

## The runs

Both had seed 1, and shared three cores with builds and other tests.

**The first, at 8402eae0, does not count.** The script could not read a very deep proof, so its askers died one by one, and its last checks never ran. No node logged an error. It did show [B1642](bugs/B1642-one-hub-sends-every-part-to-the-tables.md).

**The second passed,** on that commit with B761 and B1640 to B1642 mended. No node died or logged an error, and no audit passed falsely. Within a minute of the end no query, upload, memory or spill was left, and the nodes were idle.

| outcome | requests |
|---|---|
| complete, proved or taken | 3,470 |
| the client hung up | 1,441 |
| 429 | 491 |
| `deadline`; a fifth of the questions allow only 1 s | 120 |
| 503 for a proof | 102 |
| `limit`, since other requests needed the memory | 34 |
| `limit` for the query alone: six recalls and two portfolios, at the peers that take the uploads | 8 |
| 404 for a proof, at a peer that takes uploads or after an incomplete answer | 8 |
| 400 for an upload | 7 |
| 503 for a sync: [B1644](bugs/B1644-healthy-node-says-that-it-is-shutting-down.md) | 1 |

The two portfolios were not traced. A proof through 1,500 or more levels can run out of memory even on an idle node, since [each step copies its premises](proofs.md#limits).

## Counted work in a small heap

`FormWorkTest` and `UploadWorkTest` compare one size with ten times that. Each now also runs all its comparisons in a JVM of its own, with 48 MiB for the forms and 192 MiB for the uploads' two nodes.
