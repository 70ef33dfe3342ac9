# B212: a peer whose survivor restarts during a replacement waits for its owner

- Status: open
- Promises: P38
- Tests: operator/replacement_beside_a_restart_waits.py
- Kind: operations
- Symptom: If a machine is replaced, and the other copy restarts before it has heard the old one stop, the peer serves nothing until its owner signs. We know no fix that would not believe a stolen key.
- Workaround: Keep the other copy running. Otherwise check its version, stop the old machine, and sign the command that its status prints.

## How it showed
It is the cost of the fix for [B211](B211-replaced-key-vouches-for-an-old-disk.md). A machine is replaced, and the other copy restarts before it has filled the new one. All machines run, but queries and writes get 503 until the owner signs `--former-is-off`. Nothing is lost. This breaks P38.

## Cause
A copy that starts can't know that its disk is current. The only other witness is the old machine, whose key may have been stolen.

## What was tried
The fix for [B174](B174-returning-peer-never-serves.md) believed the old machine, and a tester lost an acknowledged write that way. We also considered asking it for a place in the survivor's log, but a thief who has the machine can name an earlier place.
An honest machine beside a current disk says just what a thief says beside an old one. Only the owner could tell them apart, by signing that the key is in good hands, and a placement has no such word.

The survivor's own note does not help, even after an orderly stop. A snapshot of that one machine has a matching note, and the peer would then answer from the past.

A word in the placement that the old key is in good hands was considered, and not built. It needs a new option, and a form of placement that 0.2.0 can't read. It could not be the default, and an owner who thinks of it can as well keep the survivor running.

## Test
`operator/replacement_beside_a_restart_waits.py` is expected to fail. The case of B172 used to demand that such a peer serves with no signature. That demand is now here, and that case has the owner sign before it tries the revoked token again. The case of B214 also signs before it tries the lost token.
