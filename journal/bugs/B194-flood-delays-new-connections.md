# B194: a stranger's flood of connections delays honest clients' new ones

Status: open

## How it showed

It was first seen beside [B170](B170-colliding-names-hold-a-worker.md), where audits took 9 to 13 s. We then ran two nodes and the flooders on two cores, without TLS. At about 2,900 connections a second the kernel's queue of 4,096 was full, and a query on a new connection took 1.4 s at the median.
One took 103 s, long after the flood had ended, which fits TCP's doubling waits. No query failed. This breaks P55 of [the promises](../../docs/promise-list.md).

## Cause

The kernel's queue is served in order, and what does not fit is dropped and sent again. A node sees a connection's address only once it has taken it from that queue, and `AcceptPacer` takes them no faster than the event loops do, so that their memory has a bound.

## Fix

None has been tried. A shorter queue would drop more honest connections. The next thing to try is for the accepting thread to close at once the connections of an address that has lately opened thousands and shown no good token.
That would help only against few addresses, and must not strike an honest crowd behind one proxy. A limit for each address in a firewall acts before the queue.

## Test

The case `security/flood_delays_new_connections.py` is expected to fail. Its slowest request took 4.2 s, and 0.1 s in its control.

## Cost

None yet.
