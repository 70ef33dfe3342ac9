# Two histories

## The problem

A *fork* is a pair of logs of which neither is a prefix of the other. The [first protocol](replication.md#which-log-wins) settled every fork by
itself: a serving copy won, and otherwise the copy with the higher epoch, where an epoch was a counter followed by 24 random bits. That is right as long as only
one disk at a time goes back in time. A reviewer broke that assumption in three ordinary ways, and each time acknowledged rows were erased
from both disks, while queries answered `complete`:

- Both nodes start once without their volumes and take a write. Then a real disk comes back.
- A backup is restored beside a partner that has other, newer writes.
- An old disk is found after the peer has gone on from a backup.

After both disks are lost the counter starts again, so it says nothing about which history is the real one. Where the counters were equal, the random
bits chose. A guard for "unrelated histories" existed, but it too compared counters. The simulation never saw any of this, because it ruled the fault out.

We first wrote those cases down (`TwoHistoriesTest`), with a seeded search that swaps in any disk or backup at either node or both
(`LostDisksSimulation`). Nine of the ten scripted cases failed on the old protocol, and so did the search.

## The options

| option | outcome |
|---|---|
| A better ranking, such as by time or by number of writes | Not built. Any ranking erases one side's acknowledged writes. |
| Every fork is a conflict, for an operator to settle | Sound, and the least code. But a fork also follows a single fault: the primary logs a write and dies before sending it, is rebuilt, and later gets that disk back. Over 2,000 seeds of the single-fault simulation, an operator was needed **257** times. |
| A fork is a conflict, unless one side's own entries are *proved* never to have been seen | Chosen. An operator was needed **25** times over the same seeds. |
| Compare logs by a hash chain over their entries | Not built. A chain says that two logs differ, which the epochs already do. It does not say whether the entries that differ were acknowledged, and it needs a stored hash for every version that a partner might name, long after the log has been trimmed. |

To repeat the second row, set `Epochs.MOST_ENDS` to 0 and count the calls of `Simulation.settleConflict`, with its first check left out.

## The proof

No write is acknowledged until the replica has confirmed it. So when the replica leaves an epoch, it saves where its log stood: no later entry of that
epoch was acknowledged. Only the running process can say this, because a disk can't know that it has not been rolled back. Once said it is true
for ever, so the copies pass these *ends* to each other, and a rebuilt replica learns them from its partner.

An unconfirmed entry can still be read, if a later reconciliation adopts it. So each copy also saves the version at which it last began an epoch, and
entries up to there are never given up. Leaving this out was caught by both the simulation and a scripted case.

The 25 conflicts that remain are forced. If the replica was killed before it could save the end, the two disks are the same, bit for bit, as they would
be had the write been acknowledged and both disks then been rolled back. A variant of the simulation in which only the primary ever fails allows no conflict at all.

## What went away

With no ranking, an epoch need not be ordered. It is now the random number that already named the reconciliation: 61 bits, where there were 24. The counter, the
replica's promise and the sync that saved it are gone. The replica syncs once when an epoch ends instead.

A conflict is not saved. A copy that restarts serves nothing until it has met its partner anyway, and then finds the conflict again.

## A wrong guess

We expected the single-fault simulation to pass unchanged, since it loses no more than one disk. It rolls a disk *forward* too, onto a branch that was
abandoned, and one of its scripted cases did so while restarting the replica. The old protocol was right there only because it assumed what it could not know.
