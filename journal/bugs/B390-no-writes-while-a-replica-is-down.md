# B390: an owner has no way to write while its replica is down

- Status: mended
- Promises: P2
- Tests: ThreeCopiesTest, operator/second_replica_comes_and_goes.py

## How it showed

With a replica's machine off, all 1,932 tries to write got 503. A revoked certificate could not be saved, so audits went on passing the part.

## Fix

An owner may place [a second replica](../second-replica.md). With two copies the wait stays, since a replica that is cut off answers alone.
