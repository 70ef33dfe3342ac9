# B1001: a replica whose syncs hang goes on answering a revoked token

- Status: mended
- Promises: P81
- Tests: storage/hung_disk_keeps_a_revoked_token.py

## How it showed

An independent test of the core found it at a82eeb51. It needs a disk whose syncs hang.

Of three copies, hang one replica's syncs, and revoke two tokens at the primary. Both get 503, after which three-copies.md has every copy in touch with the primary refuse them.
Got: the replica is `paired`, refuses the first, and gives the second its rows. Revoking at that replica gets no reply, and changes nothing. The control, with no hang, passes.

## Cause

`Keyrings` has one thread for all of a node's peers. It reads lists, applies revocations, and syncs the files. `Keyring.become` puts a revocation in effect before it saves, but the next one waits behind that sync.
The watchdog looks only at query workers, so the copies serve on. By the code, the same holds at a primary, and for the node's other peers.
Put revocations in effect off that thread, or refuse tokens while a save is overdue.

## Fix

While work on tokens waits behind a task that has run for 4 s, the node answers 503 for all its peers, and ends the requests under way at its replicas. A revocation waits 5 s for its reply, so the token is refused by then.
