# B194: a stranger's flood of connections delays honest clients' new ones

- Status: mended
- Promises: P55
- Tests: security/flood_delays_new_connections.py, AcceptingTransportTest

## How it showed

It was first seen beside [B170](B170-colliding-names-hold-a-worker.md), where audits took 9 to 13 s. We then ran two nodes and the flooders on two cores, without TLS. At about 2,900 connections a second the kernel's queue of 4,096 was full, and a query on a new connection took 1.4 s at the median.
One took 103 s, long after the flood had ended, which fits TCP's doubling waits. No query failed. This breaks P55 of [the promises](../../acceptance/promises.md).

## Cause

The kernel's queue is served in order, and what does not fit is dropped and sent again a second later. A node sees a connection's address only once it has taken it from that queue,
and `AcceptPacer` takes them no faster than the event loops do, so that their memory has a bound.

## Fix

The port has two listening sockets (`AcceptQueues`), and a small BPF program tells Linux which one a new connection joins. The second is unused until one address has had 128 connections accepted in a second.
That address then stays in the first queue, behind its own backlog, and everyone else moves to the empty one. Nothing is dropped or shut out, so a busy proxy that is taken for a flood loses nothing. A user who is not root may set that program.

Two simpler designs were rejected on paper. Sending the flood to the second queue leaves the honest clients behind the 4,096 that came before it was seen. Hashing all addresses over many queues makes a flood from many addresses wait many times longer.
Sockets that share a port would also share it with a second node of the same user, so a node first checks that the port is unused.

**What is left:** a flood from more than 64 addresses, or spread so widely that none has 128 accepted in a second, delays new connections as before. So does one from the client's own address, and any on a system other than Linux. IPv6 was not tried.

**An earlier attempt was undone.** It had two parts.

- The accepting thread never waited. Connections waited unread in the node, where addresses took turns. When there was no room, the address with the most lost its newest.
  That was not enough: the case's four flooders then opened about 30,000 a second, which one thread could not close, and the kernel's queue was full again.
- From when 4,096 waited, a socket filter had the kernel ignore that address's attempts to connect.

These are the honest client's median and slowest request, in seconds, in two runs each. Two nodes and four flooders shared four cores of a busy machine, without TLS. The client gave up after 5 s of silence.

| flood | before | turns alone | turns and the filter |
|---|---|---|---|
| the case's | 4.4 and 6.2; 3.2 and 4.8 | 0.28 and 1.4; 0.22 and 1.5 | 0.07 and 0.68; 0.06 and 0.79 |
| the same, but it awaits no connection | 4.5 and 5.0; 3.1 and 5.0 | 1.4 and 2.4; 2.8 and 5.0 | 0.18 and 1.2; 0.29 and 1.7 |
| the case's, from 1,000 addresses | 4.1 and 5.0; 4.1 and 4.6 | 0.37 and 1.6; 0.52 and 1.3 | 0.43 and 0.92; 0.48 and 1.0 |

It did not mend the bug: in four of nine runs, the slowest request still took a second or more. And a tester who did not write it found that it brought worse ones.

- In a flood from 20,000 addresses, the busiest address was an honest proxy's, and it was shut out until the flood ended. It lost 397 of 600 connections, where it had lost 55.
- With no flood and 4,096 open files, up to 1,319 of an honest burst of 3,500 were reset. All had been answered before.
- The filter's tests failed for a user who is not root, so it would not have helped a node that runs as one on that kernel.

That tester judged it better on balance, and a patch of theirs ended the first two in one run. It came too late to be tested, for a change that left the bug open anyway.
The promise holds for a client that keeps its connections. A limit for each address in a firewall acts before the queue, and so covers a flood from a few addresses.
That tester also saw, with and without the attempt, that a flood which resets its connections at a TLS port writes 2,000 warnings to the log in 5 s. That is not mended.

## Test

In `security/flood_delays_new_connections.py`, on four cores of a busy machine, the slowest request took 0.3 and 0.4 s in two runs. Without the fix it reached the client's limit of 5 s.
`AcceptingTransportTest` checks the order in which connections are served, and the check of the port.

## Cost

One more socket, and a count for each new connection.
