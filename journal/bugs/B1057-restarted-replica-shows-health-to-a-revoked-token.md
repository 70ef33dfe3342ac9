# B1057: a restarted replica tells a revoked owner's token the names of other tokens

- Status: mended
- Promises: P81
- Tests: membership/restarted_replica_shows_health_to_a_revoked_token.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs ordinary faults.

The token is revoked while the replica is down, which gets 503. The replica starts while the primary is down. `/tokens` rightly gives 503, but `/health` gives 200 and names another token. Shown in 3 of 3 runs; the control passes.

## Cause

Routes.java:109 lets `/health` in without current tokens, so that a waiting copy can be asked, and HealthRoute.java:89 adds the tokens' problems all the same. Leave them out until the list is current.

## Fix

`/health` leaves tokens out until the copy's list is current.
