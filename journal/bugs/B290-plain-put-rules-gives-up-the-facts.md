# B290: a plain `PUT /rules` gives up a peer's facts

- Status: mended
- Promises: P40
- Tests: DamagedDisksTest, RoutesTest, storage/old_disk_meets_a_peer_begun_afresh.py

## How it showed

Both nodes started without their volume, and rightly stopped in `conflict`. A deployment job sent its usual rules and got version 1. A recall that had two rows was then complete and empty.

## Cause

Any install of rules with no condition was the signal to begin afresh. Only the command line asked first.

## Fix

The signal is a field of the write, which only `?afresh=true` sets, and the primary checks it in the same step that would begin the peer. A check in the route would have raced with the copies' meeting, as the command line's did.
`afresh` with `if_version` is 400: the peer would have begun, and the write might then have been refused.

No other write can do this harm. Facts get 503 at an emptied peer, and rules that drop or retype a relation with facts are refused.

## Test

The conformance check `an_old_disk_meets_an_unrelated_history` begins its peers with a plain install, so it can't pass. The case is that check with the flag, and it also demands 409 without it.
