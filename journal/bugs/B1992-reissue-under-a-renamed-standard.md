# B1992: a reissued certificate is refused on the night that its standard is renamed

- Status: mended
- Promises: P140, P153
- Tests: RevocationNightsTest, audits/reissue_under_a_renamed_standard.py

## How it showed

An independent test of the mends to the feeds found it at ff837007. The refusal asks for the old row, which the file has. fae2f5a7 saves it.

## Cause

`LiftedRevocationCheck.isOnlyRedated` finds the new certificate under any name of its standard, but the old one only under its stored name.

## Why it was left open at first

No mend was tried. One must not take a site's certificate for the old row, as in B1930 and B1937.

## Fix

The old row is looked for in `certificate` itself, under any name of its standard, so no site's certificate can stand in for it. See [the design](../revocations-always-bite.md).
