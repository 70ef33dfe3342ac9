# The fault test

The simulations run the engine and the replication protocol without threads, sockets or disks. This test covers what they leave
out: real processes, seen only through HTTP. It was written from the [list of promises](../docs/promises.md), not from the code.

## Fixed before the first run

| | default (`mvn verify`) | long (`-Pfull`) | timed (`tools/faults timed`) |
|---|---|---|---|
| peers, all in one loop | 32 | 32 | 32 |
| nodes | 4 | 5 | 8 |
| askers and writers for each node | 2 and 1 | 4 and 2 | 4 and 2; a crowd of 2,400 for one kill and one pause |
| rest after each request | 50 ms | 10 ms | 10 ms; none for the crowd |
| deadline | 60 s | 60 s | 30 s |
| a fault is held at least | 1.5 s | 1.5 s | 4 s |
| faults | 5 | 17, then 6 at random | 8 |
| seed | 1 | 2 | 3 |

Queries that are meant to pass their deadline get 6 s. Anything that must happen gets 120 s. A peer may still be named for 5 s after
it is back. The timed limits are the promises' own: 3 s, 20 s and 1 s.
