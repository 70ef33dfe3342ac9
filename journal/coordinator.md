# The coordinator's states, and one timer queue

## The problem

A query's coordinator kept its state in a nullable attempt and four flags, and nothing said which combinations were legal. The engine had three
clocks: a tick every 25 ms, which visited every query and every site; a queue of alarms for the relay; and a timer for frames that wait to share a packet.
The tick also hid mistakes, since anything that forgot to ask for a wake-up got one anyway.

## What we chose

**States are a sealed type** (`CoordinatorState`): `Retrying`, `Running`, `AwaitingPeer` and `Done`. Each holds only what it needs, so only `Running` has an
attempt. One method changes the state. It checks that the change is legal, and tells the sites of an attempt that is being left. Before a verdict of
`complete`, the coordinator checks again that the ledger is empty, no negation is undecided and no call has failed. These checks are on in production. A failed
check ends that query as `evaluation_error` and is logged; it does not stop the node, because another member's frame could be what led to it.

**The engine asks the coordinator when to wake it.** We considered two ways to replace the tick, and built only the second.

| option | |
|---|---|
| Each part sets a timer of its own: deadline, stall, retry, poll, relay | Five timers to cancel at each change of state, and the stall timer would move with every report. |
| **One timer for each query.** After each event the engine reads `wakesAt()`, which is worked out from the state | Nothing to cancel. A timer is only ever moved earlier, so a report that puts the stall check off costs nothing. |

Two things are still polled, each by the one query that it concerns: a congested link, every 10 ms, and whether to start over without a suspected
node, every 25 ms. All queries are visited only when a node is lost or suspected.

Admission still needs a tick, but only the first worker gives it, and only until 10 s after the node's last query. Then the workers sleep until a frame comes.

The simulation no longer ticks either, so a missing timer now shows as a query without a verdict. It also checks that a node which holds nothing has no timer.

## A node that does not know the origin

A new member can ask before every node has the new directory. Such a node used to drop the frame, so the query ran to its deadline and named that node's peer as late.
The node may have no address for the origin, so it now answers whoever sent it the work, and that site passes the fault on. The origin starts again
with the peer's other copy. If both copies are behind, it waits as it would for a peer that is down, and the verdict's detail says that the directory is the cause.

## What went wrong

Timers now run just before a site's slice, where the tick ran after it. An attempt that a timer had started then read the origin's latest version before its
own message with the pinned version was delivered. No answer was wrong, since such a report is refused, but it cost an attempt. `PinningTest` caught it.
