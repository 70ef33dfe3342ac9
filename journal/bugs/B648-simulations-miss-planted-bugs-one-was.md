# B648: the simulations miss planted bugs, and one was dropped

- Status: open
- Promises: P14, P81, P194
- Tests: none
- Kind: tests
- Symptom: The simulations miss eight of 104 planted bugs. Scripted tests catch seven of those.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commit 3fbd925c dropped a planted bug that no seed caught. Three more survived 3,000 seeds, and have only scripted tests. The other 99 were not run on the last commit. Commit 5890aaaa lets the check for leaks wait longer, after a seed failed. `TokenSimulation` has no liar, and excuses lost tokens (B464).

## Cause

The simulations seldom draw several faults together. Fix: weight such draws, and run `tools/plant-bugs` before a release.

## What was mended

The dropped bug is planted again. `tools/plant-bugs` was run whole at 8402eae0, with 3,000 seeds for each. One edit no longer compiled, and was rewritten. The simulations found 96 of the 104.
Each of the other eight was then planted under the short tests of its package:

| planted bug | caught by |
|---|---|
| A report that rests on another version is accepted | `PinningTest` |
| Answers that went to the origin's tables count as done | `WhereUsedTest` |
| A replaced key is believed on its log | `MovesTest` |
| A restarted primary takes one serving replica's word for the log | `ThreeCopiesTest` |
| A replica that is behind keeps its version for the primary's readers | `ThreeCopiesTest` |
| A primary opens an epoch without the replica that is whole | nothing; now `WholeReplicaTest` |
| A replica stays whole in a new epoch | nothing; now `WholeReplicaTest` |
| A replica stays whole when a second is added | nothing |

The last also survives `WholeReplicaTest`, which aims at it. By the code it has become harmless, since a serving primary's greeting has the same effect as the line that it removes. That is not proved.
The simulations' draws are unchanged, and the tool takes too long for CI.

No test shows this gap. One would have to compile a planted copy of the server, and then run 3,000 seeds that find nothing.
