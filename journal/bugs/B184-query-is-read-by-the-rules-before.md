# B184: a query was read by one version's rules, and answered at the next

Status: mended

## How it showed

A tester of the clients found it on real nodes. While rules were installed that bring a relation called `contains`, 59 of 446 complete answers differed from what `as_of` gave at their versions. This breaks P12, P20 of [the promises](../../docs/promise-list.md).

## Cause

The query was parsed against the latest rules, and the engine chose the origin's version later. What a query means, and whether it is valid, depends on the names and types in those rules.

## Fix

A `Question` says by which version and rules it was read. If the origin has other rules when the query runs, the query stays at that version, which is the one that the origin had when it received the query. The newest exports still apply.

## Test

`RulesChangeTest.aQueryIsAnsweredByTheRulesThatItWasReadBy` fails without the fix. The tester's case found no wrong answer in 282.

## Cost

None that we know of.
