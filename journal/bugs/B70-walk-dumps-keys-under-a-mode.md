# B70: one frame makes a peer send out most of its private keys

- Status: mended
- Promises: P65, P78
- Tests: PathPrivacyTest, security/walk_dumps_keys_under_mode.py

## How it showed

A peer sent about 1,330 of its 2,000 private keys, in spite of a mode. It needs a rule that passes the key to that member. This breaks P65, P78 of [the promises](../../acceptance/promises.md).

## Cause

In `Walker`, any visit sets off a sweep, and each spelling of the pattern sets off another.

## Fix

A relation that has a mode, at the version read or at the newest, is not walked, swept or mapped, unless its peer is in the new setting `paths.opt-in`. One with no mode can be asked for whole, so its keys are no secret.
SECURITY.md says what opting in gives away.

## Test

`PathPrivacyTest.aRelationWithAModeIsNeverWalked` failed without the fix. `security/walk_dumps_keys_under_mode.py` passes. The simulations opt every peer in, so that their chains with modes still have paths.
So does the promise check, which would otherwise fail as `vacuous`, with no link started.

## Cost

The standard rules have modes, so their loops are followed hop by hop. This is `RelayBenchmark`, with 100 nodes, 20 million facts and seed 808, and the modes that the standard rules give `source` and `status`.
Each cell is one run of 1,000 audits at 100 a second: p50 / p90 / p99 in ms, and frames for an audit.

| network | opted in, and learnt | by default |
|---|---|---|
| 40 ms | 366 / 527 / 695; 542 | 457 / 1,495 / 1,660; 684 |
| 40 ms, with jitter and loss | 714 / 1,106 / 1,507; 671 | 1,304 / 2,352 / 2,845; 798 |

```sh
tools/test-java -Xmx3g -Dseed=808 -Dmodes=true -DoptIn=false -Dstream=2 org.peerlog.datalog.engine.RelayBenchmark \
  100 10,40,0,0,200,50 rest 100,40,0,0,200,1000 100,40,10,0.5,200,1000
```

The benchmark's own rules have no modes, and are on paths as before.

## Attempts to break it

A reviewer who did not write the fix had chains mapped through relations that have no mode of their own, but end at one that has. The links that this left got round that mode, which is mended under [B71](B71-link-id-gets-round-a-mode.md#attempts-to-break-it).
No other attack on the walks was run.

## With tickets

[Tickets](../path-tickets.md) have replaced that fix, and its cost. There are no sweeps, and a mapping follows only the calls of a binding that its asker gave. `PathPrivacyTest.aMappingSendsOutNoKeyThatItsFirstCallDoesNotLeadTo` and the case pass, with the relation on paths.
