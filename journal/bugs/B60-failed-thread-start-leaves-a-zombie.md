# B60: one thread that fails to start leaves a node that does nothing

- Status: mended
- Promises: P34, P38, P44
- Tests: LifecycleTest, transport/failed_thread_start_leaves_zombie.py

## How it showed

Threads could not be started for a few seconds. After that, queries got 429 and writes hung for good, the status said `serving`, and SIGTERM did not end the process. This breaks P34, P38, P44 of [the promises](../../acceptance/promises.md).

## Cause

`JobRunner` and `Mailbox` mark their work as running before `execute` throws, and the error is only logged.

## Fix

There is one rule, in `Failures`: an `Error` on any thread halts the process. `Lifecycle` applies it to threads that die, and to errors that Netty and Vert.x catch and only log.
A `StackOverflowError` is excepted outside the workers, since input might cause one, and nobody may stop a node. So is an error that Vert.x gives to a client's connection, which is dropped as before.

The workers' and the copies' threads are started at the outset and kept, so that a passing shortage usually does no harm at all. The indexers' threads, and carriers of virtual threads, are still started late.

The JVM needs a new thread to handle a signal, and drops the signal if it gets none. So `StopSignals` tries to start one each second, and while it can't, SIGTERM and SIGINT end the process at once.
A signal in the first second of a shortage can still be lost, and must be sent again.

## Test

`LifecycleTest` throws an error on a virtual thread, in a timer, on a link thread and on an HTTP loop. In the review's case the node now outlives the shortage, and takes queries and writes.
The project's copy of the case goes on to send SIGTERM during a second shortage.
All four errors left the process running without the fix.

## Cost

Sixteen idle threads for the copies, one for each worker, and a short-lived one each second.

## Attempts to break it

A reviewer who did not write the fix looked for an `Error` that input can cause, and found none.

- Real nodes got queries, rules, `/explain` and `/why` with up to 30,000 parentheses, operators, literals, chained rules, negations and aggregates; proofs up to 300,000 deep; and malformed JSON and HTTP. None logged an error.
- `IdentityProvider` refused 744,742 JWTs with odd algorithms, keys and fields, and threw nothing else.
- `AnswerLines` turned Jackson's complaint about a half-written line into an `AssertionError`, so a bug in one answer could have halted the node. No input is known to get there. It is now an exception, as in `JsonInput`, and `JsonTest` failed before that.

SIGTERM was sent at four points in and after the restart of B102, once with a request held open. The node closed within 5.3 s each time, removed its `pid`, and served its fact after the next start. A restart that has begun is finished first.
The review's case passed. The project's passed three times with both nodes on one core, and twice with two busy processes there too. Its changes only add demands. [The fuzzer's run](../results/fuzzing.md) is another attempt.
