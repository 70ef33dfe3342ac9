# B1950: a record of 0.2.0 does not verify, since a note says more

- Status: mended
- Promises: P45, P98
- Tests: operations/earlier_record_lacks_a_note.py, FindingTest

## How it showed

An independent test of the upgrade from 0.2.0 gave the lead, and it was shown at 45a67bf4. It needs plain use.

TAPE comes from a non-member, and its bill only loops. It is a finding in both releases, but its `Note` now says so too, and `verify` says DIFFERENT.

## Cause

[B1237](B1237-earlier-monitor-resolves-a-revoked-part.md) moved a non-member's further reasons from `Status` to `Note`, and `EarlierColumns` left them out only of `Status`.

## Fix

They are left out of `Note` too, for a record that has no column `Reasons`. Only the words of those faults are, so a record that drops or alters a waiver's note still differs. `diff` compares such a record in the same way.
