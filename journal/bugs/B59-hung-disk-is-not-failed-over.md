# B59: a node whose disk reads hang is never failed over

- Status: mended
- Promises: P34, P44
- Tests: WatchdogTest, LifecycleTest, JobsTest, CopiesTest, AnswerStreamTest, RoutesTest, storage/hanging_disk_is_not_failed_over.py

## How it showed

Every query that was routed to the node ended with `deadline`, although the other copy was sound. The node went on saying `serving`. This breaks P34, P44 of [the promises](../../acceptance/promises.md).

## Cause

The standby thread of `JobLoop` answers pings however long a worker's turn takes, and nothing watches turns.

## Fix

A `Watchdog` looks at each worker ten times a second. A worker's `Heartbeat` counts its events and its reads of a store. It is stuck when it has been blocked, with no
beat, for half of `links.patience` (1.5 s, and at least 1 s). A thread that computes, or that the kernel says is waiting for a core, is not blocked. Time is counted in looks, so a pause
of the process counts for nothing. A single step that computes for forty times as long is taken for an endless loop.

While any worker is stuck, the node looks as it would if it were down. It closes its query links and refuses new ones. Its copies say `stopped`, and answer 503. Queries under way there end
with 503, or with no verdict, so that their clients ask the other copy. Replication goes on. All of this ends by itself at the worker's next beat.
Withholding pongs would not have been enough, since any frame from another worker also counts as a sign of life.

After SIGTERM, a node that has not closed 9 s after its grace is halted, with the exit code 1.

The read of an old version's rules, which a request makes before it reaches a worker, is watched in the same way (`WatchedReads`). A request whose own thread hangs loses its connection half a second after the node is found stuck.
Backups, `/relations`, `/disclosures` and the saving of paths read and write on platform threads of their own. A hang there holds up only work of that kind, and the node serves until a query meets the hang too.
A disk that answers each read in just under the limit is slow and not stuck, and is not failed over.

## Test

`WatchdogTest` holds what is stuck and what is not: slow reads, computing, a lack of cores, and waiting for a lock. `JobsTest`, `CopiesTest` and `AnswerStreamTest` hold what a stuck node does, and
`LifecycleTest` that SIGTERM ends it. The case `storage/hanging_disk_is_not_failed_over.py` joins these, and now also requires that the node stops saying `serving`, and serves again afterwards.

All three of the review's cases pass. The one that holds back every `pread64` failed at first, because the watchdog itself had a class to load. So it now makes a trial look as it starts.

By hand, no node was taken for stuck while each read took 300 ms, nor across three pauses of 2.5 s under runaway queries, nor with 80 busy processes on its one core. With its disk hung, it ended 14.7 s after SIGTERM.
The tests of links, copies and SIGTERM failed with their parts of the fix taken out.

## Cost

One more thread, and a counter for each read, which was not measured. A disk that stalls a worker for 1.5 s now ends the queries that were asked at that node, though it might have returned a moment later.
A node that needs more than 14 s to stop is halted, and leaves its `pid` behind, as after SIGKILL.

## Attempts to break it

A reviewer who did not write the fix held back `pread64` at a real node that was told it had one core, and broke the fix in three ways. Each time the node still said `serving`, while an ordered query got 429 and a long query got no reply.

- One `GET /relations`, or one `GET /backup`, kept the only carrier of virtual threads. They now use `OwnThread`, and the same two queries were then complete. Reading disclosures and saving paths were moved too, though no hang was made there.
- One query with `as_of` hung while it read that version's rules. The node now says `stopped`, and the ordered query got 503.
- That query itself still got no reply, since the refusal waited for its thread. Its connection is now dropped, as the real node then showed.

`RoutesTest` has a test for each, and each failed before its fix. `WatchdogTest` has one for a read on a virtual thread. This costs a thread for each backup, and up to four each for `/relations` and `/disclosures`, whose further requests wait.

No node was taken for stuck in 50 s of queries with `as_of` for eight programs of 2,500 rules, beside large sorts, with both nodes and eight busy processes on one core.
The review's three cases passed. The project's case passed three times with all four nodes on one core, and twice with two busy processes there too. Its changes only add demands.

Not tried: an HTTP loop reads the disk in the moment when new rules are stored but not yet served. That read is not watched.

## A change to a test

`WatchdogTest.aWorkerThatComputesOrLacksACoreIsNotStuckUnlessThatNeverEnds` failed once in CI, after 37 ms, with "Expecting empty but was: [true]". Its 200 looks followed each other at once,
so one short sleep of the spinning thread could count as five blocked looks, which at a node's pace take half a second. The test now waits before each look until the kernel says that the thread is runnable.
Its limits and assertions are the same, and `Watchdog` is unchanged.

A reviewer who did not write the change found that the test was wrong, and that the new form is as strict.

- A driver ran both forms in turn on two shared cores. With the JVM's default compilers, as in the profile `full`, and a freshly loaded spinning loop each time, the old form failed 242 of 4,975 times and the new form never.
  With the options of the other test runs (the first compiler only), the old form failed 2 of 3,290 times and the new form never.
- In the 79 failures that were timed, the blocked looks lay within 15 ms, and in 78 of them they were one unbroken run.
- Safepoints alone did not cause it. With a loop that was loaded only once, neither form failed in 2,003 runs beside collections or thread dumps. That points to a wait inside the JVM while new code is compiled, but the wait itself was not identified.
- At a node's pace, none of 1,277 looks at a spinning thread counted as blocked, beside collections or thread dumps. For 1,080 of them the thread had the idle priority, and shared one core with a busy thread.
- With `&& !heartbeat.isRunnable()` taken out of `Watchdog.isBlocked`, the new form failed with the same message as in CI.

The new form could still fail if five separate sleeps each began between the wait and the look, since blocked looks add up until the next beat. The most seen in one run was three, beside thread dumps without pause.
