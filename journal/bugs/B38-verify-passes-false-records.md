# B38: `verify` passes a record of another peer, and one of old versions that is dated now

Status: open

## How it showed

With `PEERLOG_URL` naming acme, a record that named rivet-co was asked at acme, and verified. `query --as-of --record` wrote a record that passed a
part revoked before its date.

## Cause

The address won over the record's peer, and a record did not keep `as_of`.

## Fix

`verify` refuses to ask another peer than the record's. A record keeps `as_of`, under its digest, and `verify` and the console warn of it. Since a
forger can leave it out, `verify` also asks at the latest versions, and warns unless they give the same rows. Peers do not say when a version was
superseded, so this warning can't tell a forged record from an honest one that is out of date. The exit code stays 0, as P98 has it. A forged date on
rows that were untrue then, but are true again now, gets no warning.

## Test

`ExactCommandsIT.aRecordIsVerifiedOnlyAtItsOwnPeer` and `aRecordOfPastVersionsDoesNotPassForThePresent`, and
`ConsoleValuesIT.aRecordOfPastVersionsIsShownAsSuch`, failed without the fix. The case passes.

## Cost

`verify` asks twice. 534a749 calls a record with `as_of` changed; all other records keep their digests.

## Attempts to break it

A reviewer who did not write the fix gave a later date to an honest record, after its part had been revoked, and computed the digest again. `verify` said "Verified" with a warning, and exited with 0.
A warning is not a fix, so the bug is open for that forgery alone, and `operator/verify_passes_a_forged_date.py` shows it.

The command line can't mend it alone: the forged record differs from the honest one only in its date, and the honest one must still be verified. So failing whenever the latest
rows differ is no fix. What is left to try is for each peer to report when a pinned version was replaced, and for `verify` to fail if that was before `asked_at`. That changes
the frames and the verdict, and has not been attempted.
