# B3860: an unlisted assembly that many parts share is read again for each of them

- Status: mended
- Promises: P50, P29
- Tests: RuleShapesTest, size/shared_unlisted_assembly_is_read_for_every_part.py

## How it showed

An independent test gave mill `source(A, P, M) :- bom(A, P, M), critical(P).` beside the usual recursive rule. 40,000 variants share one platform of 2,000 parts, of which 10 are critical.
`?- source("FLEET", P, M), status@M(P, S).` ended with `deadline` at mill after 20 s, with 5,083 of 40,010 rows. It had read 10 million facts, and the members have 122,010.
Release 0.4.0 is complete in under 4 s, and reads 122,009. So is this build if all 2,000 parts are critical, or if the platform has 3,000 parts. So the query is not too big in itself.

| variants × platform | facts read before the change | now | seconds before | now |
|---|---|---|---|---|
| 2,000 × 100 | 6,109 | 223,891 | 0.7 | 1.1 |
| 2,000 × 2,000 | 8,009 | 4,021,991 | 0.1 | 2.9 |
| 20,000 × 1,000 | 61,009 | 20,217,802 | 0.5 | 11.2 |

The times are of first audits, on four busy cores. A repeated audit is confirmed quickly, though it reports the same `facts_read`.

## Cause

This was a regression of the change that lets a record take in the bills of the peer's own unlisted parts. `OpenCalls.foldUnlistedCalls` evaluates the whole unlisted assembly for each record that leads to it, where the tables did so once.
Its guard counts only the answers. A record is `IS_FOLDED`, and so is seen by `FoldedCalls`, only if folding gave over 64 of them. `RecordFinder.fuelToWaste` counts only attempts that fail.
So a fold that succeeds with few answers may take nearly all of an inline call's fuel, any number of times. Each such cache entry also holds all of the fold's lookups.

## The fix

`FoldedWork` counts the fuel of each folded subgoal, by whether the attempt has folded it before at that peer. Repeats may take twice the fuel of the first times, and a little for each record. After that the peer folds no more in that attempt, and the tables run each unlisted subgoal once.
It costs one hash and 32 bytes for each subgoal that is folded on a miss. `RuleShapesTest.norIsItWorkedOutForEachIfItListsLittle` fails without it.
