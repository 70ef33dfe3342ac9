# Limits for which we know no fix

Each falls short of a [promise](../acceptance/promises.md) as it is worded. These are arguments, and not proofs.

## A member can lie about its own facts (P15)

A peer is the only source of its own facts. A false answer looks exactly like a true answer over other facts, and the member could
have written those. No check at the asker can tell the two apart.

## A replica's host can lie about the peer that it hosts (P15, P89)

Either copy answers while the other is down, so the host holds the data and a key that speaks for the peer. With two copies there is no
majority to outvote it. Once the primary has lost its disk, the replica is also the only source of the peer's past, and so can forge that.
A history that the owner signs would narrow this, but it is a new design, and would not show that the newest writes are missing.

## The host of a primary keeps a way in, if the tokens outlive a move (P89)

A primary's host makes the tokens' secrets and is sent them, so it has an owner's token for as long as those tokens work, whether or not it then runs the replica.
[B73](bugs/B73-former-primary-makes-an-owners-token.md) has the argument. `owner place --drop-tokens` ends it.

## A replica's host can hide a revocation when it is the only source (P81, P89)

A primary keeps its revocations outside its data folder too, and asks former primaries and replicas for what it may have missed ([B146](bugs/B146-replica-hides-a-revocation-from-a-new-primary.md), [B172](bugs/B172-old-machine-undoes-a-revocation.md)).
But if its whole machine is lost, turned back or signed off, only a replica has the later lists ([B220](bugs/B220-replica-hides-a-revocation-as-the-only-source.md)). A host that shows an earlier one shows exactly what an honest replica would if the revocation had never been made, so no signature or counter tells the two apart.
Telling would need a third party that hears of each revocation before it is acknowledged, and a revocation must work with the primary alone.
A former primary whose key has left the directory counts as lost, even if it runs. Its farewell has its revocations, but may reach only the replica, whose host can withhold it. To keep that word, move the primary to another node before you remove the old one.
Refusing every token after each such loss is safe, and the owner can choose that with `owner place --drop-tokens`.

## A move after both nodes died in the middle of a write may wait for the owner (P38, P47)

The former primary has a write that the survivor lacks, and no replica saw that epoch end ([B175](bugs/B175-unconfirmed-write-stops-a-moved-peer.md)). Both disks are then as they would be if the write had been acknowledged, a power cut had taken the primary's note of that, and the survivor's disk had gone back.
Going on without the write could lose it. Taking it from the former primary would let a host that the owner has left write to the peer. So the owner chooses, by placing the peer back or signing that copy off.

## A replacement beside a restart waits for the owner (P38)

A survivor that has restarted can't know that its disk is current, and the replaced machine's key may have been stolen. [B212](bugs/B212-replacement-beside-a-restart-waits.md) has the argument.

## Two old disks can't be told from current ones (P1)

All that the two copies know is on their disks. If both go back to the same moment, they are in a state that was once correct, and nothing
that they can read says that time has passed. Telling would need a third party that hears of every write before it is acknowledged.
They also give the lost numbers to new writes ([B1571](bugs/B1571-two-snapshots-use-numbers-again.md)). [Epochs](epochs-in-verdicts.md) tell the two states apart, but only for an asker who sends them.

## Two processes with one key are one node (P14)

A node is known by its key. A process that is left running at its old address stops once it hears of the new one ([B165](bugs/B165-old-address-goes-on-serving.md)).
Until then it has heard nothing that differs from a cut, through which a copy must go on answering. Its partner hears from the new process under the same key, so it sees nobody to wait for. That is [B603](bugs/B603-node-runs-twice.md).

## A released origin can't be taught to judge (P45, P147)

A node of 0.2.0 does not know a supplier's coming line of a bill. [B1951](bugs/B1951-earlier-origin-misses-a-coming-line.md) lists what a supplier could send to make it object, and each of those fails sound audits.

## One old disk can leave two histories (P38)

If both nodes die in the middle of a write, one disk may hold that write, and the peer may later go on without it. Should that disk come back
from a snapshot, each copy has a write that the other lacks. The disks are then the same, bit for bit, as if that write had been acknowledged and both had been rolled back.
Dropping either could lose an acknowledged write, so both stop, and nothing is lost. [Two histories](two-histories.md) has the protocol.

## A query that needs most of its deadline can't be sure of finishing (P49)

After one second, when it must be admitted or refused, a query that needs 9 s of 10 looks like a runaway. To be sure of finishing it, a node would
have to give it nine tenths of a worker until its deadline, so one runaway would shut everyone out, against P53. Of two such queries, one must miss.
This excuses only queries that need a large share of their deadlines, and not the misses of small ones (B108, B109).

## Replies are in time only up to some rate of arrival (P35)

A refusal costs CPU. Above the rate at which a node can read and refuse requests, they wait in its sockets for ever longer.
This does not excuse late replies at rates that a warm node can refuse in time (B107).
