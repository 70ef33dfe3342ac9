# B630: the administrator, and hosts, can read what is not theirs

- Status: open
- Promises: P78, P79, P88, P89
- Tests: caveats/administrator_poses_as_a_member.py
- Kind: security
- Symptom: The administrator, and hosts, can read what is not theirs.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

The administrator admits its own nodes as `acme`, and reads a price exported only to acme. Not scripted: a replica's host reads everything, and a former primary's keeps an owner's token. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, journal/limits-without-a-fix.md.

## Cause

Exports name peers, and not keys. Fix: pin each reader's owner's key at install. Drop owners' tokens when the primary changes hands. A replica must read to answer, so only an encrypted standby would hide its data.
