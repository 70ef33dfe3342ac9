# B3441: a node that restarts just after its new key was installed waits for itself

- Status: mended
- Promises: P38, P93
- Tests: MovesTest, membership/restart_after_a_new_key_stops_writes.py

## How it showed

An independent test changed the primary's key as membership.md says: `--new-key`, `admit --replace`, and the reply installed at that node first, while it was serving. It then restarted the node at once, as many operators do after a change of certificate.
30 s later writes still got 503, with "wait until the former copy, on the machine at (its own address) that had the key …, says that it has stopped". It showed with SIGTERM and with SIGKILL, in one run each.
It first showed in a random history, where the node was killed later: it had taken the new key, and had just replaced its store's `metadata`. The control, which restarts five seconds later, passes. Nothing is lost.

This is not B212, in which the other copy restarts and an old machine may be a thief's. Here there is only one machine, and the other copy keeps running.

## Cause

That this process once had the former key is known only in memory (`Stamping.ownKeys`). `MemberFolder.install` overwrites the former key, and says that it is done before the running node has looked at its folder. A process that starts with the new key can't answer the roll call for the former one, and nobody else can. This is from reading the code.

## Fix

A copy that takes a new key while it serves saves its former keys in `former-keys/` (`FormerKeysFile`), and answers for them after a restart. The note counts only with that new key and under that placement, so a copied folder with a key of its own gains nothing by it.
`member install` waits up to 5 s until a running node's copies have saved that, and names any that has not. No frame changes, and 0.4.0 ignores the folder.

A node that crashes while the command is still waiting is in the place of one that was given its key while it was stopped. Nothing on its disk tells it from a copy of a folder whose original runs on, so its peer waits for the owner, as the manual says.
`MovesTest.aRestartJustAfterANewKeyNeedsNoSignature` shows the bug, also on an old disk, and the simulation of moves now copies the note with a folder.
