# B194: a stranger's flood of connections delays honest clients' new ones

Status: open

## How it showed

It was first seen beside [B170](B170-colliding-names-hold-a-worker.md), where audits took 9 to 13 s. We then ran two nodes and the flooders on two cores, without TLS. At about 2,900 connections a second the kernel's queue of 4,096 was full, and a query on a new connection took 1.4 s at the median.
One took 103 s, long after the flood had ended, which fits TCP's doubling waits. No query failed. This breaks P55 of [the promises](../../docs/promise-list.md).

## Cause

The kernel's queue is served in order, and what does not fit is dropped and sent again a second later. A node sees a connection's address only once it has taken it from that queue,
and `AcceptPacer` took them no faster than the event loops did, so that their memory had a bound.

## Fix

It is mended in part, by two changes.

- **The accepting thread never waits.** Connections wait unread in `AcceptPacer`, where addresses take turns, as they do for TLS handshakes. When there is no room, the address with the most loses its newest.
  That was not enough: the case's four flooders then opened about 30,000 a second, which one thread could not close, and the kernel's queue was full again.
- **The kernel ignores that address** from when 4,096 wait, until an eighth of them have gone. `SynFilter` puts a socket filter on the listening socket, which needs no privilege. It drops only attempts to connect, from up to 64 addresses.

These are the honest client's median and slowest request, in seconds, in two runs each. Two nodes and four flooders shared four cores of a busy machine, without TLS. The client gave up after 5 s of silence.

| flood | before | turns alone | turns and the filter |
|---|---|---|---|
| the case's | 4.4 and 6.2; 3.2 and 4.8 | 0.28 and 1.4; 0.22 and 1.5 | 0.07 and 0.68; 0.06 and 0.79 |
| the same, but it awaits no connection | 4.5 and 5.0; 3.1 and 5.0 | 1.4 and 2.4; 2.8 and 5.0 | 0.18 and 1.2; 0.29 and 1.7 |
| the case's, from 1,000 addresses | 4.1 and 5.0; 4.1 and 4.6 | 0.37 and 1.6; 0.52 and 1.3 | 0.43 and 0.92; 0.48 and 1.0 |

Those runs had room for only 4,096. There is now room for 8,448, so that what was in the kernel's queue when the filter began is kept, and an honest crowd behind one proxy is only delayed.
In seven more runs of the case's flood with the smaller room, the slowest took 0.6 to 1.4 s, and four of them took a second or more. One run with the larger room passed, which does not show that the rest is gone. So the bug stays open.

**What remains.** At 30,000 a second the kernel's queue fills in 0.14 s. We saw it full at the start of a flood, before the accepting thread had taken more than a few hundred, and now and then later.
An honest attempt in such a moment is dropped, and costs a second. A flood from thousands of addresses looks like a crowd, and one through the honest client's own proxy has that client's address.

The promise holds for a client that keeps its connections. It holds for new ones while the flood comes from a few other addresses, and the accepting thread is never 4,096 connections behind.
A limit for each address in a firewall acts before the queue, and so covers the rest of a flood from a few addresses.

## Test

The case `security/flood_delays_new_connections.py` is still expected to fail, though it now often passes. `AcceptingTransportTest` holds the event loop still while one address fills the queue.
Its `aFloodOfConnectionsHoldsUpNoOtherAddressAndLosesNone` failed without the changes, and `aFloodFromManyAddressesHoldsOnlySoManyFiles` holds the bound. A third test holds that 3,000 connections from one address all get in.
`SynFilterTest` runs the filter in the kernel, for IPv4 and IPv6.

## Cost

When 8,448 connections wait, some are closed, where they used to be only delayed. Waiting connections now take files, from the share that clients had already.
So fewer may wait if the limit on open files is under about 16,000, or if it is under about 35,000 and many connections are open. An honest client who shares a proxy with a flood may then lose a new connection.
