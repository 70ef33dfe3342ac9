# B1750: a middle tier's own rule for `source` gets an honest audit denied

- Status: mended
- Promises: P33, P45, P79
- Tests: access/middle_tiers_rule_denies_an_audit.py

## How it showed

An independent test of the fix of [B1624](B1624-exporter-answers-an-unlisted-peer.md) found it. In a chain of four, the last narrows its exports as the manual says, and the second adds a rule for alternate parts, or a filter.
`upstream`, `portfolio`, both forms of `expiring`, `where-used` and the plain audit are then incomplete, though the origin and the caller are listed. The same requests are complete on 0.2.0, so an upgrade breaks them.
With the filter, `quantities` still completes, and a row that the query is denied still has a proof.

## Cause

That fix takes an audit's return address to be the origin's. It is the middle tier's if that tier's call is no tail call.

## Fix

The denial is right, and the manual was wrong. That tier would be sent the maker's rows, which is the leak of B1624, and the interface lets nothing leak through a go-between. The manual now says to list such a tier, and the verdict names it. The case checks both.
