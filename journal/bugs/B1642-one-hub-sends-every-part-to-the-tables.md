# B1642: one hub sends all of a peer's other parts to the tables

- Status: mended
- Promises: P27, P74
- Tests: InlineCallsTest, stress/all_requests_at_once.py

## How it showed

In the first long run of `all_requests_at_once.py`, `where-used` now and then ended with `limit` at a peer of only 33,000 parts, on a heap of 512 MiB. Its bills had one assembly with 15,000 uses and 15,000 lines.

## Cause

A simple call is evaluated inline, with no table, unless it costs too much. `InlineResults` remembered such a failure for the call's whole plan, and for every plan that was on the stack. After one hub, each later part needed tables for all of them.

## Fix

It remembers the one call, and not a cheap one in which its caller's fuel happened to run out. Only after 1,024 calls of one plan is the plan given up.

For that recall on 30,000 parts, the fullest node's memory for requests peaked at 161 MiB before and 62 MiB after, in one sampled run each.
A portfolio with no product list and a hub of 100,000 uses ended with `limit` even with [B1643](B1643-catalogue-climbs-from-every-assembly.md) mended, and now completes.

## Cost

Each costly call is now tried inline first, which wastes up to 32,768 units of fuel: no more than the call itself takes.
