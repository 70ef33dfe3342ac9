# The console's table and picture

## The table: a library, or our own window of rows?

Rows arrive in batches, up to a million, and must be sortable and filterable meanwhile. The first plan was Tabulator 6.3.1, a
virtualised table that is packaged as a WebJar. A trial before building on it ruled it out, so it was never committed.

Both were timed with `performance.now()` around each call, in headless Chromium 156 on a busy shared machine, on three text columns
of random part numbers. Milliseconds during which the page is frozen; ranges are of two runs (Tabulator) and three (ours), and a
million rows were run once.

| | Tabulator, 100,000 | ours, 100,000 | Tabulator, 1 million | ours, 1 million |
|---|---|---|---|---|
| first load | 320 to 423 | 48 to 66 | 2,298 | 240 |
| take in a batch of 1,000 | 28,039 to 29,910 (`addData`) | 13 to 17 | not tried | 56 |
| the same, by reloading all | 503 to 647 (`replaceData`) | | 2,552 | |
| sort | 305 to 308 | 116 to 235 | 7,533 | 2,368 |
| filter, while sorted | 158 to 186 | 83 to 213 | 3,603 | 1,670 |

Sorting and filtering are much alike at 100,000 rows. Streaming decided it: half a second of freeze for each batch would also freeze
Cancel. Ours keeps the parsed rows as they are, merges each sorted batch in (`answer/row-order.js`), and makes elements only for the
rows in sight (`answer/grid.js`). The worst frame of 100 while scrolling took 33 ms at both sizes. Sorting a million rows still freezes
the page for over two seconds; a worker would cure that.

## The picture: rings, then tiers

A node for each part is unreadable at a thousand rows, so it was always one for each manufacturer. The first layout was Cytoscape's
concentric rings by distance from the root (commit 920446f). In screenshots, the main links crossed the middle even with 12
manufacturers, and with 24 of 400 shown the labels had shrunk to about half their size. Columns by tier (c0c72d9) keep the labels at
full size, because the pane decides how many boxes there are: a full tier sums up its least flagged members in one box.

What a tier is took two more tries. By fewest links from the root, the demo was a star: 10 of its 11 suppliers sell acme something
directly. The median tier of a manufacturer's parts spread them over three columns, but on a synthetic answer of 400 manufacturers
it summed up 368 in the last box, against 243 by their parts' least tier. So it is the median for up to 30, and the least beyond.

An answer has no edges, only parts. Adding a parent column would change the audit, and a proof for each row would cost far more. So a
saved query names a second query for the edges, asked at the first one's versions. It also gives each row's shortest chain at once.

## A proof does not say "expired"

The step that makes a part uncertified is an absence, `not certified(P)`, and an absence has no premises. What the auditor wants to see
is the certificate that ran out. That is the saved query's `evidence`: a third, tiny query about the chosen row, at the same versions.

## No inline script or style

Facts are written by competitors, so the page is built from text nodes only, under a policy that allows nothing inline. That chose
CodeMirror 5, which needs no bundler and keeps its styles in a file. Cytoscape adds one inline style unless an element with its id
exists, so our own stylesheet carries that id. Every browser test fails on a breach of the policy.
