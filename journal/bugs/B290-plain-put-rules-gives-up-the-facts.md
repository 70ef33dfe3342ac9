# B290: a plain `PUT /rules` gives up a peer's facts

- Status: mended
- Promises: P40
- Tests: DamagedDisksTest, RoutesTest

## How it showed

Both nodes started without their volume, and rightly stopped in `conflict`. A deployment job sent its usual rules and got version 1. A recall that had two rows was then complete and empty.

## Cause

Any install of rules with no condition was the signal to begin afresh. Only the command line asked first.

## Fix

The signal is a field of the write, which only `?afresh=true` sets, and the primary checks it in the same step that would begin the peer. A check in the route would have raced with the copies' meeting, as the command line's did.
`afresh` with `if_version` is 400: the peer would have begun, and the write might then have been refused.

No other write can do this harm. Facts get 503 at an emptied peer, and rules that drop or retype a relation with facts are refused.

## Test

Two conformance checks of `recovery` begin their peers with a plain install, which is now refused. `.ci/begin_afresh.py` runs them with the flag.
