# B1992: a reissued certificate is refused on the night that its standard is renamed

- Status: open
- Promises: P140, P153
- Tests: audits/reissue_under_a_renamed_standard.py
- Kind: operations
- Symptom: A revoked certificate's reissue with the same last day is refused, if the same `sync` changes the old row from `AS9100` to `EN 9100`.
- Workaround: Rename the standard in one `sync`, and add the reissue in the next.

## How it showed

An independent test of the mends to the feeds found it at ff837007. The refusal asks for the old row, which the file has. fae2f5a7 saves it.

## Cause

`LiftedRevocationCheck.isOnlyRedated` finds the new certificate under any name of its standard, but the old one only under its stored name.

## Why it is open

No mend was tried. One must not take a site's certificate for the old row, as in B1930 and B1937.
