# B38: `verify` passes a record of another peer, and one of old versions that is dated now

- Status: mended
- Promises: P98
- Tests: operator/verify_passes_a_forged_date.py

## How it showed

With `PEERLOG_URL` naming acme, a record that named rivet-co was asked at acme, and verified. `query --as-of --record` wrote a record that passed a
part revoked before its date.

## Cause

The address won over the record's peer, and a record did not keep `as_of`.

## Fix

`verify` refuses to ask another peer than the record's. A record keeps `as_of`, under its digest, and `verify` and the console warn of it.

A forger can leave that out, or give an old record a later date. So each copy now remembers by when it was serving each version (`ServedTimes`), and `verify` asks once more with the record's date.
A peer that had replaced its version by then uses the later one, unless the record admits to having asked for the earlier. If the rows then differ, the exit code is 5.
Only rows count, so a clock that is off discredits an honest record only if its rows changed within that error. `verify` still warns if the latest versions give other rows.

A peer knows no times for the versions that 534a749 served, and a power cut can lose the last one. A record of those is checked against the next time that is known.
`asked_at` is when a query began, and a query may wait for a day before it reads a peer, so a date that is too *early* is not refuted.

## Test

`ExactCommandsIT.aRecordIsVerifiedOnlyAtItsOwnPeer` and `aRecordOfPastVersionsDoesNotPassForThePresent`, and
`ConsoleValuesIT.aRecordOfPastVersionsIsShownAsSuch`, failed without the fix. The case passes.
`operator/verify_passes_a_forged_date.py` got exit code 0 for the forged date before the times were kept. It now also tries a supplier's part, and a restart of all nodes.
`RetentionTest` and `CopiesTest` hold the times themselves.

## Cost

`verify` asks three times. Each group of writes costs one more small unsynced file write, and at most ten records a second are kept until their versions expire.
**Disk:** the file `served` and those records, which 534a749 ignores. **Wire:** a new kind of pin. **API:** `not_before_ms`. 534a749 calls a record with `as_of` changed; all other records keep their digests.

## Attempts to break it

A reviewer who did not write the fix gave a later date to an honest record, after its part had been revoked, and computed the digest again. `verify` said "Verified" with a warning, and exited with 0.
That reopened the bug, and led to the check of the date.

Another reviewer who did not write the fix attacked that check on real nodes, and got exit code 0 in four ways. Three are mended.

- **A copy that had been rebuilt knew no times,** so the forged date passed again after a new disk. Entries carried no times, and a checkpoint lacked the last one. Now a catch-up's entries carry
  theirs, and a checkpoint, and so a backup, has the last. `CopiesTest.aRebuiltCopyKnowsWhenTheLastVersionWasServed` failed in all four forms without that. **Wire:** a second form of `Entries`, with a time for each entry.
- **A date with an offset,** such as `+17:00`, read as the next day. Only UTC is checked now, and anything else is refused (`AuditRecordTest`).
- **A date in 2098** was verified. One that is over a day ahead of the verifier's clock now gives 5 (`FindingTest`).
- **A date before the certificate was written** was verified, with no warning. A time that is known only shows that a version had been served by then, and not that it had not been earlier. That is [B151](B151-backdated-record-passes-in-silence.md).
