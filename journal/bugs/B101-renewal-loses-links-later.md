# B101: a renewal loses links when the old certificate expires

Status: open

## How it showed

The next review closed all the links that had begun under the old certificate, and 3 writes got 503. This breaks P93 of [the promises](../../docs/promise-list.md).

## Cause

`Link` judges a link by its first certificate.

## Fix

None has been made. The next thing to try: send the new one over the link.

## Test

`acceptance/cases/run.py B101` runs `operator/renewal_loses_links_later.py`, which CI expects to fail.
