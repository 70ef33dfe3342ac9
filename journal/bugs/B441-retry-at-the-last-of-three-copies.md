# B441: a retry that has lost one of two replicas is incomplete without need

- Status: mended
- Promises: P34
- Tests: ReplicaReadsTest, TwoReplicasTest, SimulationTest

## How it showed

`tools/simulate --three-copies` called a `version_gone` unjust in seed 851128. The query lost a peer's primary and then one replica. The other answered, and nobody had written to the peer.

Reading the code showed a second form. A query was routed to a replica, and the primary held its version. The peer was written and the replica died. The retry read the held version, and still ended with `version_gone`.

## Cause

Writes may skip one of two replicas, so the origin must know whether the lost one could have read an earlier version. Only the primary said anything, and it gave the age of its last write, whichever version was being read.
The test of the held version passed because its stand-in for a copy gave no age at all.

## Fix

Each of three copies gives the age of the version that the retry reads. See [the journal of first versions](../first-versions.md#with-three-copies).

## Test

Seed 851128 failed before the fix. So did `aPrimaryThatIsOnlySuspectedKeepsTheVersionForARetry`, once its stand-in gave what a real primary did.
