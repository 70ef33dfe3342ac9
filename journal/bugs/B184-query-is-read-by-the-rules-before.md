# B184: a query was read by one version's rules, and answered at the next

- Status: mended
- Promises: P12, P20
- Tests: RulesChangeTest, language/query_is_read_by_the_rules_before.py

## How it showed

A tester of the clients found it on real nodes. While rules were installed that bring a relation called `contains`, 59 of 446 complete answers differed from what `as_of` gave at their versions. This breaks P12, P20 of [the promises](../../acceptance/promises.md).

## Cause

The query was parsed against the latest rules, and the engine chose the origin's version later. What a query means, and whether it is valid, depends on the names and types in those rules.

## Fix

A `Question` says by which version and rules it was read. If the origin has other rules when the query runs, the query stays at that version, which is the one that the origin had when it received the query. The newest exports still apply.

## Test

`RulesChangeTest.aQueryIsAnsweredByTheRulesThatItWasReadBy` fails without the fix. The tester's case found no wrong answer in 282.

## Cost

A query that arrives as the rules change is denied a relation that the new rules no longer export, even if they have dropped the need for it.

## Attempts to break it

A tester who did not write the fix reran the first case, which passed. Then facts and three programs were written in turn, for 1,342 versions, while short, long and remote queries were asked at both copies with both kinds of token.
Each of 9,008 complete answers fitted the rules of its version, and none was older than a write that had been acknowledged before it was asked.
Another 91 queries were `denied`, and 16 of 2,964 proofs got 403, because the newest rules no longer exported `contains`. So a query that both programs allow can be refused while they change.

The tester also read the change to `Peers`. It alters no earlier test, since its new behaviour is off unless a test asks for it.
