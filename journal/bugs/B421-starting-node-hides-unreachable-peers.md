# B421: a peer on a starting node is called late, and not unreachable

- Status: mended
- Promises: P31
- Tests: BlameTest, WideFaultsIT

## How it showed

In `faults-wide` on a starved machine, four peers shared two nodes. One node was dead, and the other had come back with an old disk, so it served nothing.
Three verdicts called three of those peers `unreachable`, and the fourth `deadline`.

## Cause

A site gives up at the first copy that is not serving, so each attempt found one. Those queries had time for five or six attempts. We did not trace that run; the test gives the same verdict in this way.

## The fix

Before that fault, a node lists its other copies that are not serving (`NotServing`). The origin acts on a listed copy only if its peer has no other left. Otherwise a restart would put dozens of copies into each query's terms, and have them all polled.
