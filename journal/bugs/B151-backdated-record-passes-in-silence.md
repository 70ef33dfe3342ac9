# B151: `verify` says nothing of a record that is dated before its facts were written

- Status: mended
- Promises: P98
- Tests: operator/verify_passes_an_early_date.py, operator/verify_passes_a_date_before_a_cut.py

## How it showed

A reviewer of [B38](B38-verify-passes-false-records.md)'s fix gave a record a date before its certificate had been written, and computed the digest again. `verify` said "Verified", with no warning.
The rows are those of the record's versions, so the words of P98 hold. But the record then passes for proof that a part was certified at a time when it was not.

## Cause

Only a date that was too late was checked.

## Fix

An early date can't be refuted. A query may wait a day for a peer, and a peer has no times for what 534a749 served. But an honest date can nearly always be confirmed.

`verify` asks once more, for the version before each of the record's, unless a later one was being served a minute after the record's date. If a peer's version then falls short of the record's, or the question can't be answered, `verify` says that the date is not confirmed.
As with every warning, the exit code stays 0, since the record may be honest.

## Test

`operator/verify_passes_an_early_date.py` failed without the fix. It also demands that an honest record gets no warning.

## Cost

`verify` asks four times. An honest record gets the warning if a peer's version was first served over a minute after the query began, or has no known time.

## Attempts to break it

A tester who did not write the fix forged records on real nodes, dated 80 s before a supplier's certificate was written. One got the warning. The other was dated 5 s before the buyer dropped that part from its bill, and got no doubt of its date in either of two runs.
The probe then reads the buyer's later version, never reaches the supplier, and counts it as confirmed. Once the line was back in the bill, `verify` gave no warning at all.
That is mended: a peer that the probe does not reach stays in doubt. The tester's case is `operator/verify_passes_a_date_before_a_cut.py`. So an honest record also gets the warning if such a line went within a minute of its date.

A tester who did not write that repair reran the case, and both forged records got the warning. Nine honest records over a chain of eight peers got none, also with a negation and just after the chain was cut.
