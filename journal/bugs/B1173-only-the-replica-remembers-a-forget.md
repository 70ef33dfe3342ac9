# B1173: a restore undoes a `forget` that only the replica's node remembers

- Status: open
- Promises: P109
- Tests: caveats/only_the_replica_remembers_a_forget.py
- Kind: security
- Symptom: If a backup from before a correction is restored, and the primary's node folder is as old, the versions that were forgotten can be read again.
- Workaround: After such a restore, make the correction again, and forget again.

## How it showed

An independent test of the fix of B626 found it at f859535e. It needs the loss of one machine and of the other's store.

Back up, remove a secret, and `forget`. The primary is rebuilt from backups, and the replica keeps its node folder. Once the owner has signed for the lost write, both copies answer `as_of` the forgotten version. Shown in 2 of 2 runs; the control, in which both node folders survive, passes.
The removal is among the writes that were given up, so the latest version shows the secret too.

## Cause

`Forgetting.match` takes a replica's order only with the primary's code, which covers the epoch of the order's version. That write has been given up, so the code can't be checked. To believe the order without it would let a replica's host erase the past.
