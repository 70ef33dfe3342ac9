# B630: the administrator, and hosts, can read what is not theirs

- Status: mended
- Promises: P78, P79, P88, P89
- Tests: KnownMembersTest, caveats/administrator_poses_as_a_member.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

The administrator admits its own nodes as `acme`, and reads a price exported only to acme. Not scripted: a replica's host reads everything, and a former primary's keeps an owner's token. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, journal/limits-without-a-fix.md.

## Cause

Exports name peers, and not keys.

## Fix

`KnownMembers` keeps the key by which a node first knew each member's owner. A member for whom another key has signed, or none, is denied every `.export … to` there until the operator accepts it.

The rest is no fault: a host must read the copy that it serves. A primary's host has seen the whole tokens, and `owner place --drop-tokens` ends them. Doing that at every move would break P195.
