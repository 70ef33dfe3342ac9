# B3233: with one of two replicas down, writes stopped for over a second

- Status: open
- Promises: P114
- Tests: none
- Kind: operations
- Symptom: On a machine that is short of cores, a write has taken over a second while one of two replicas was down. The cause is not known.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. In three runs of the promise check with three copies, a write took over a second beside one failed replica (`P2 write_stopped`). All three runs were short of cores.
In two, [a healthy node answered nothing at all](../jvm.md) for 1.3 and 1.6 s, while a restarted neighbour opened its stores.

## What was tried

One peer with three copies, on three cores of its own, was written without a pause while each replica in turn was stopped, killed or paused, six times in all. Of 3,642 writes none was refused, and the longest took 0.08 s.
So the protocol does not wait for the failed replica. That leaves a node that is not scheduled, which no test on one machine shows at will, and which is not proven.
