# B3441: a node that restarts just after its new key was installed waits for itself

- Status: open
- Promises: P38, P93
- Tests: membership/restart_after_a_new_key_stops_writes.py
- Kind: operations
- Symptom: If a node is restarted or crashes in the moment after `member install` has given it a new key, it serves nothing, and its peers take no writes, until each owner signs. The status says "Start its node" of the node that is running.
- Workaround: After installing a new key, wait until `peerlog status` says that all is well before any restart. Otherwise sign what the replica's status prints.

## How it showed

An independent test changed the primary's key as membership.md says: `--new-key`, `admit --replace`, and the reply installed at that node first, while it was serving. It then restarted the node at once, as many operators do after a change of certificate.
30 s later writes still got 503, with "wait until the former copy, on the machine at (its own address) that had the key …, says that it has stopped". It showed with SIGTERM and with SIGKILL, in one run each.
It first showed in a random history, where the node was killed later: it had taken the new key, and had just replaced its store's `metadata`. The control, which restarts five seconds later, passes. Nothing is lost.

This is not B212, in which the other copy restarts and an old machine may be a thief's. Here there is only one machine, and the other copy keeps running.

## Cause

That this process once had the former key is known only in memory (`Stamping.ownKeys`). `MemberFolder.install` overwrites the former key, and says that it is done before the running node has looked at its folder. A process that starts with the new key can't answer the roll call for the former one, and nobody else can. This is from reading the code.

## A possible fix

When a serving node takes a new key, have it first save in its folder a farewell for the former key, signed with that key, and show it after a restart. Have `member install` wait until a running node has done that, and say so if none has. Where the former key's address is the node's own, the status should not say "Start its node".
