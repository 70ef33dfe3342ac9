# B45: six small faults of the command line

- Status: mended
- Promises: P20, P96, P99
- Tests: ExactCommandsIT

## How it showed

A misnamed file gave an error about another. The documented digest was not the record's. `load` missed three invisible characters. `why` exited with 0
on an incomplete answer. `--as-of acmee=1` was ignored. `--record` replaced a pipe or a device. Besides, `load` said that a negative quantity is
subtracted from totals.

## Cause

Each was a missing check, or a text that had not followed the code.

## Fix

`load` checks every file's relation before it sends any, knows all default ignorable code points, and says that a negative quantity leaves no total.
The digest is defined in one document. `why` prints an incomplete verdict and exits with 3. `--as-of` is checked against the members. A record
replaces only a regular file, and is written through anything else.

## Test

Five tests of `ExactCommandsIT`, from `aMisspeltPeerInAsOfIsRefused` on, failed without the fix. The case passes.

## Cost

`--as-of` takes one more request.

## Attempts to break it

A reviewer who did not write the fix gave `why` a misspelt `--as-of`, which was refused, and wrote a record to `/dev/full`, which gave exit code 1. Of two `--as-of` for one peer, the last counts.
