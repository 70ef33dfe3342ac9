# B500: an answer that the origin ends without the engine has rows, but no versions

- Status: mended
- Promises: P13, P15, P31
- Tests: AnswerStreamTest, SimulationTest

## How it showed

`WideFaultsIT` broke `TRUE_ROWS` once in CI. A query with a negation had run for 0.2 s when its origin was paused until after the deadline. Its verdict was `deadline`, after "0 attempts".
The checker judges rows at the verdict's versions. There were none, so it called every row false. The four that it printed are the origin's own links.

## Cause

When a paused node wakes, the worker's deadline and `AnswerStream`'s watchdog are both due. If the watchdog wins, the stream writes a verdict of its own, and it knew no versions. Only that verdict has 0 attempts.
The same held for a client that stopped reading, an answer that filled its memory, a revoked token, and a form that was still being summed up. A signed record of such an answer could not be repeated.
[B149](B149-verdict-loses-its-versions.md) had mended the case in which the engine's verdict has come, and had noted the rest as a limit. It was not one: a row means nothing without its versions.

Wrong guesses: that a negation was released early, and that booking had a part in it.

## Fix

Before any row, the engine gives its listener a function that sums the query up so far. Any thread may call it. A version is recorded before the rows that rest on it are delivered, so the result covers every row.
The watchdog's verdict also names the peers that the query was waiting for as unreachable. A revoked token gets the versions only if it has had rows, and nothing about missing peers.

| other option | why not |
|---|---|
| Wait for the worker | The verdict is promised within a second of the deadline, and the watchdog is for a worker that can't give it |
| Drop the connection | The client loses true rows, and a live node owes a verdict |
| Pass each version on as an event | Every query would pay for a second map, and the costs would still read 0 |

## Test

Three cases of `AnswerStreamTest` failed without the fix: the watchdog, full memory, and a revoked token.
The engine's simulation now also cuts each answer after one of its first seven batches, and has the oracle judge those rows at the versions known then.

## Cost

One uncontended lock for each peer of a query. It was not measured.
