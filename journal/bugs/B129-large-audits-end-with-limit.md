# B129: a large audit that was complete at 534a749 now ends with `limit`

Status: open

## How it showed

A reviewer of the forms' fixes measured the largest audit that completes in a heap of 512 MiB. For `upstream` it fell from 450,000 parts to 80,000, and for
`quantities` from 80,000 to 40,000 ([figures](../../docs/performance.md#the-forms-since-they-check-each-makers-bill)).

## Cause

The fixes of B26, B27 and B30 bring each part to the origin first, and then ask its maker for evidence and lines, and count both. The origin's site keeps
the part in a table for each of those calls, which comes to about 1,700 bytes where it was 120.

## Fix

None has been made. Joining the lines to the evidence with no table between them was tried, and took more. The next thing to try is to let the maker count its own answers,
so that the origin need not keep them. The fixes stay, since a false pass is worse than an incomplete verdict.

## Test

`acceptance/cases/run.py B129` runs `language/large_audit_ends_with_limit.py`, which CI expects to fail.
