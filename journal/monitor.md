# The monitor, the portfolio page and the Python client

**The problem.** Nobody was told when a certificate five tiers down lapsed, and there was no list of products. Standing queries at the peers were once planned. They would need state that is replicated and that survives moves. A portfolio of 5,000 products takes under a second once warm, so a timer that asks again is enough.

The state's format 1 is that of 3d4a4a37.

## What is about to expire

Asking `portfolio` again for a later `today` needs no new form, but misses a gap between a certificate and its renewal. Asking `expiring` for each product walks shared parts thousands of times. So `portfolio-expiring` joins the two forms.
Its first version differed from `expiring` on 5 of 40 random graphs. It applied waivers and non-members' findings to parts that pass, and left out a product on a loop.

## Telling each change once

The state is what a reader of all digests believes, and not the last answer. Comparing with the last answer would resolve a supplier's findings in an outage, and report them as new afterwards.
Ignoring incomplete answers is safe too, but one misspelt supplier would then silence the monitor for good. So an incomplete answer adds only the faults that a maker in reach shows itself. Those are told by their `Status`, so a new status must be added to `PortfolioRow`, or it waits for a complete audit.

Digests are queued, and not merged. Merging would lose a lapse that was mended before the webhook came back, and a receiver that did get the first could not tell what was repeated.

With 2,696 findings and a supplier down, the digest named the origin as out of reach too, with the reason `deadline`. The portfolio named only the supplier, so that came from `portfolio-expiring`. We did not trace it. No change was made up.

## The console

The tree draws a branch only when it is opened, so shared parts and loops need no special layout. "Since the last record" compares with one that the user exported or chose, and not with the last visit, since a reload would erase that.

## Python

It reads one JSON document and not the stream, so failover can never mix two copies' rows. It must hold the answer, as a DataFrame does anyway. `sync` uploads to `POST /files`, so the checks and the mapping file are the node's.
Like `curl`, it reads the revocation list in `ca.pem`, but not the `revoked-key` lines.
