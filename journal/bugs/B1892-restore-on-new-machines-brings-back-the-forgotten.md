# B1892: a restore on new machines brings forgotten versions back

- Status: open
- Promises: P109
- Tests: caveats/restore_on_new_machines_brings_back_the_forgotten.py
- Kind: security
- Symptom: If both of a peer's machines are rebuilt from backups that are older than a `forget`, and no witness of that order is in reach, the forgotten versions can be read again until one connects.
- Workaround: After `forget`, take a new backup and delete the older ones. If you do restore one, forget again.

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs the loss of both machines.

Remove a secret, back up the peer and both nodes' folders, and `forget`. Put the folders back, and restore. `as_of` gives the secret. The control keeps the nodes' folders, and passes, by [B626](B626-restore-brings-back-the-forgotten.md).

## Cause

With two nodes and one volume each, the order is kept only on what has gone back.

## Why it is open

Every byte that the nodes can read, and all that they hear, is as it was before the `forget`, when those versions had to be readable (P21). So no rule at the peer can tell.
Wherever there is a third node or a second volume, [witnesses now carry the order](B3461-witnesses-miss-an-order-to-forget.md).
