# Witnesses

`copy.Witnesses` has the rule.

## The problem

If both of a peer's machines go back to snapshots, their notes go back too ([B600](bugs/B600-both-machines-go-back.md)). Other members have seen the later writes. But a copy that believed a member's word could be stopped by any of 400.

## The options

| option | outcome |
|---|---|
| An origin sends the highest version that it has seen, and a copy behind it stops | Not built. Any member could stop any peer with a large number. |
| An origin only refuses, for itself, a version below that | Not built. Everybody else still gets the past, and a replica's host could block an origin with one false report. |
| Reports carry the primary's code for the version, as proof | Not built. The code does not say when it was made, so a member could keep the codes of writes that were given up, and stop the peer with one after another. |
| **A node leaves its own `Reached` with the origin, under its own seal** | Chosen. It adds no trust: a returned note is treated as the node's own file is, and the owner's signature ends it in the same way. |

## Whose word counts

| the note of | can |
|---|---|
| a witness, with no valid seal | do nothing |
| the node of any copy | stop every copy. A replica's host could do that anyway, by claiming another history ([B1302](bugs/B1302-only-the-replica-has-a-witness.md)) |

So each copy needs a note of its own at the witness. At first only a replica did ([B1170](bugs/B1170-witness-meets-only-the-replica.md)).
A copy that missed the read learns of it when it is back, from that partner or from the partner's note at the witness ([B1300](bugs/B1300-copy-that-missed-a-read-has-no-witness.md)).

## Carried notes

In 0.3.0 the copy that was read sent its note, and asked each partner to send one. That was three frames and two socket writes of their own for each version and reader: 70 of an audit's 185 frames on 20 nodes, and about 500 at full size.

Now each copy hands its partners its sealed note with a write's own frames, and the copy that is read leaves them all. No trust is added, since only the sealer believes a note.

| danger | answer |
|---|---|
| A partner forges a carried note, or carries an old one | The witness keeps notes by sender and sealer, so this replaces nothing that the copy left itself. A partner could always have kept silent about a read |
| A copy that was never read knows no reader, and can't renew a note that the witness has lost | It is still told of each reader's first read, and again when the partners reconnect |
| The carrier moves away | A witness returns a node's notes whoever brought them |
| A partner's note is missing or behind: it runs 0.3.0, or is the second replica, or the witness runs 0.3.0 | That partner is asked to leave its own, as before |

The prototype kept one list for each sender. A later deposit without the partner's note would have erased it.
Putting the notes inside the reply would save one frame but no socket write, and would tie the walk's format to them. Not built.
The tick over all nodes was left: it does nothing for a node that is owed nothing.

## Fixed witnesses

A write that nobody had read had no witness ([B3460](bugs/B3460-idle-members-do-not-witness-a-write.md)), and most peers are read once a night.

| option | outcome |
|---|---|
| Wait for a witness before acknowledging | Not built. It closes the last second, and lets a third member slow or stop each write. |
| Tell every node | Not built. 400 frames for a write, and a connection to each. |
| Witnesses named in the directory | Not built. A format, and an administrator's step whenever one leaves. A starting node asks every node anyway, so the choice need not be stable. |
| **Each copy tells the first two nodes in reach, of a ranking of its own, twice a second at most** | Chosen. It uses the frames of a read, so a node of 0.4.0 is a witness too. |

Each note is followed by a probe. Without one, a frame to a paused machine is never reported lost, and no other witness would take its place.
A node that is stopping announces once more, so a write just before a planned stop is not lost in the half second.

An order to forget makes no version, so it is a sealed note of its own ([B3461](bugs/B3461-witnesses-miss-an-order-to-forget.md)), in two new frames of wire version 20.
Widening the note would have changed the witness's file, which 0.4.0 must still read. Release 0.4.0 takes any other file in `witnessed/` for notes, so orders have their own folder.

### The second volume

The shipped unit and container kept `reached/` on the data's volume, so one snapshot took both back.

| option | outcome |
|---|---|
| A second volume for `data/` | Not built. In a container it would be mounted over the data of every existing node. |
| Move `reached/` | Not built. Release 0.4.0 would find none after going back, and an unnamed volume that is dropped would take the only note. |
| **The node is its own witness, in the folder `PEERLOG_NOTES`** | Chosen. Nothing moves, a lost or foreign folder does no harm, and 0.4.0 ignores a variable where it would refuse an option. |

Neither the unit nor the image was started: the machine has no systemd and no container engine. A case sets the variable on real nodes.

## What it costs

- While a peer is written, each copy sends two notes and two probes, twice a second. A quiet peer sends none.
- One frame for each version that a node reads of a peer, in the socket write of the reply. Reading the same version again costs none. Each new connection has one frame each way.
- Two small frames for each write, in the socket writes of its confirmation and its showing.
- One file at the witness, written in place with no sync.
- If no copy of a peer is serving, a restarted one waits 2 s, and up to 5 s while some node neither answers nor refuses. A copy whose partner is whole does not wait.
- Wire version 18. A node of 0.2.0 is no witness, and leaves no note.

## What can't be detected

- A write of the last half second that no other node has read. A witness does not sync its file either.
- While every witness is off or cut off, the peer serves the past, and [may use numbers again](bugs/B1571-two-snapshots-use-numbers-again.md). It stops when one connects. To wait for them would let one member stop another.
- A note that was sealed under a key that the node no longer has.
- A copy that has been down ever since the read has left no note. It stops only once a partner tells it.
