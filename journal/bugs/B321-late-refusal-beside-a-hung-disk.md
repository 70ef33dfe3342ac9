# B321: a node whose disk hangs can refuse a query after its deadline

- Status: open
- Promises: P35
- Tests: promises/hung_disk_makes_a_refusal_late.py
- Kind: overload
- Symptom: While a node's disk reads hang, its refusal of a query can come seconds after the deadline.
- Workaround: Keep Peerlog's own files off the data's disk. Give clients a timeout of their own, and ask at the other copy.

## How it showed

In one of five runs of the promise check's `hung` at ae5fb227, with seed 910135. Nine replies were late, by up to about 4 s. At 8997f7a2, one of four runs had one late reply.

## Cause

The whole JVM stops. Java reads each of its own classes from the runtime's `lib/modules` when it is first used, with `pread64`, in a state that holds up every garbage collection. The scenario makes all of a node's `pread64` calls hang, so the next collection waits as long.

Seed 4432, with six nodes on two cores, showed every thread stopped for 8 s, the event loop at an allocation. We then hung the reads of a new node that ran with `-XX:+SafepointTimeout`. `strace -y` named that file, and the JVM named the same thread as the one that it awaited.
We had first suspected a JNI critical section in RocksDB, but its library has none around a read.

A real disk does this only if it also holds the runtime, and that page is not cached. A hang while touching a mapped hash index should do the same; that was not tried.

## Fix

None. Nothing inside a JVM can reply while it is stopped. A trained node reads fewer classes, but not none, and loading every class at the start would worsen [B121](B121-recovery-is-slow-on-busy-cores.md).
