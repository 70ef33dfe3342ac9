# B111: a longer route, or lost packets, get a light load refused

- Status: open
- Promises: P52
- Tests: promises/lost_packets_taken_for_load.py, overload/slower_route_at_light_load.py, LinkDelayTest
- Kind: overload
- Symptom: If a link loses packet after packet for seconds on end, that can be taken for load, and a few queries get 429.
- Workaround: Ask again at the other copy.

## How it showed

At 10 small queries a second, 104 of 200 were refused after a route became slower. This breaks P52 of [the promises](../../acceptance/promises.md).

## Cause

`LinkDelay` takes the delay for a queue, and multiplies it by ten.

## Fix

A delay that comes in one step and then stays level for three samples is a longer route, and becomes the link's usual delay. A queue builds up instead.
The delay of a sender that is under 20% busy counts only after 30 late samples in a row, which is 3 s. A slow link that an idle node fills is so still seen.

That mends the longer route. What remains is that a query which lost packets have made late can get 429 at its deadline, in place of a verdict: 11 of about 5,000 in the promise check's `lossy` scenario.
Ignoring a crowd at a new node whose workers are idle left 3, but three audits of a simulated burst then ended with `deadline`, so that was undone.

Each refusal of that scenario was then logged with its reasons. With five cores for the nodes there were 14, all while the workers were mostly idle, and they had two causes.

- **Resent frames passed for a queue** (11 of them), since their sender was over 20% busy. A full link keeps delivering, whereas a resent packet follows a silence of at least 200 ms.
  So the three late samples now count only if no such silence parts them. Otherwise it takes 30, as from an idle sender.
- **Eight open sites passed for a crowd** at a new node (3 of them). They were queries that waited for lost packets. A query that has had to start over has met a fault, and for it a crowd now begins at 32.

On four cores, which leave two for the ten nodes, the scenario's load is no light one: 373 of 409 refusals were of queries that had waited long for a worker, or had been warned by one. So CI now gives the case seven.

What remains is a link on which 30 samples in a row are late. By its delays alone, it is like a very slow link that is full. Only the sender's kernel knows that it is resending. On Linux it would say so in `TCP_INFO`, which `TcpOptions` already reads for the round trip.
That has not been tried, since the receiver would have to be told in a frame, and a full link loses packets too. A link that delivers on time at least once in 30 samples, and has silences between its late ones, is not taken for load.

## Test

`LinkDelayTest.norIfThirtyInARowAreLost` is expected to fail. `acceptance/cases/run.py B111` runs that scenario and the first case. With five cores for the nodes, the scenario had no refusal in two runs of the final code.
The second of those failed on P35 instead, for most of its replies, as runs do when the machine's clock is stepped.
`LinkDelayTest.norFromOneThatHasSomeWork` and `AdmissionQueueTest.theFewQueriesThatPileUpBehindAFaultAreNoCrowd` failed without their fixes.
In `LinkDelayTest`, `aLongerRouteIsNeverABacklogAndAQueueOnItStillIs` and `oneLostPacketAfterAnotherFromAnIdleSenderIsNoBacklog`. In the first case, none of 200 was refused.
`aQueueThatLastsIsABacklogUntilItDrains` took a step of 200 ms for a queue, which is this bug. Its delay now builds up to 200 ms, and its bounds are the same.

## Cost

An overload of a slow link from an idle node is seen 3 s later, and one whose frames come over 200 ms apart only after 30 of them.
At a new node with 8 to 31 sites, a query that has started over, and shows no other sign of load, ends with `deadline` where it got 429.

## Attempts to break it

A tester who did not write the fix looked for a full link that is now missed. Four nodes on two cores shared a shaped link, and were offered about five times what it carries, with deadlines of 3 s. The same was run without the fix for resent frames and queries behind a fault.
At 1 Mbit/s, five overloads of 500 or 600 queries had 0, 0, 4, 106 and 124 refusals after the first second, and without that fix 0, 0, 0, 0 and 114. With 10% of the packets lost as well, neither had any (one run each). A light load after an overload was all answered.
At 300 kbit/s both did badly. Of 150 queries, 5 to 12 completed and up to 95 were refused late, and without that fix 4 to 27 completed and up to 99 were refused late. So no difference was shown, in runs that vary a great deal. A fault during an overload was not tried.

The tester also read the change to CI. Seven cores are what the promise check asks for, so it corrects the case's set-up. But it is not as strict as four were, and by the runs above under "Test" the scenario no longer shows the bug there. `LinkDelayTest` is then the only test that does.

## Booking

With [booking](../booking.md), none of 200 was refused on the longer route, and none in the simulation at 40 ms with loss. A link that loses thirty packets in a row is still taken for a full one.
