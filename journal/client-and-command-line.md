# The client and the command line

## Retrying when the entry node dies in mid-answer

**Problem.** Rows stream before the verdict, and only the verdict has the versions. So a client whose entry node dies holds
rows of versions that it does not know, and the other copy may answer at newer ones. Adding the two streams together can give
a set that was never true at any version, under the word "complete".

Options, compared by reasoning and not built:

| option | why not |
|---|---|
| Ask again and skip the rows already seen | wrong if a row was removed in between: it stays in a "complete" answer |
| The same, but fail unless the second answer contains all the earlier rows | exact, but keeps every row in memory for each streaming caller, and fails when data changes |
| Send versions before rows, and resume with `as_of` | exact, but needs a new kind of line, and still a set of all rows seen, since their order differs |
| **Start over** | chosen |

`RowListener.startOver()` asks the caller to drop its rows; one that can't gets `Failed`. The command line prints nothing
before the verdict, which a table needs anyway, so it can always start over. The price is that it holds the answer in memory.
`PeerClientTest` cuts an answer at every byte, and gives the two copies different rows.

A paused node keeps its sockets open, and silence alone says nothing, since a query may find no row for a long time. After
0.5 to 1 s of silence the client asks `/healthz`, and moves on if that takes over 1.5 s. With the primary under SIGSTOP, one
`peerlog query` over TLS took 4.6 s in all on a heavily loaded machine, where a query with no fault took about 2 s.
At the last copy it waits out the deadline, having nowhere better to go.

## Is the jar current?

File times are the usual test, but they are lost when a built tree is copied to test machines that can reach no Maven
repository, and there a needless build is a failure. A checksum file written by the launcher misses jars that Maven built
directly. So Maven puts an empty file in the jar, named after the sources' checksum, and the launcher greps for the name:
it can't be separated from the jar. Computing it takes about 40 ms. Six launchers started at once on a stale jar made one build.

## Start-up

A class-loading log of one query showed two surprises. Picocli spent about 0.6 s describing every command before it read an
argument. And 0.35 s passed after `System.exit`: the JVM waits for threads in native code, and an open `HttpClient` always has
one. We had guessed that opening 85 jars would be the cost. Closing the client is 4986f2d.

`peerlog query` of one fact at the demo, five runs of each, alternately. The machine's load average was about 70 on 32 cores, so
read the figures against each other only.

| | wall, median (range) | CPU |
|---|---|---|
| every command described (before 279f920) | 2.01 s (1.96 to 2.21) | 4.04 s |
| **only the named command** (279f920) | 1.64 s (1.53 to 1.92) | 3.17 s |
| that, with `PEERLOG_JAVA_OPTS=-XX:TieredStopAtLevel=1` | 1.48 s (1.33 to 1.71) | 2.19 s |
| that, with an AOT cache (`-XX:AOTCacheOutput=F` once, then `-XX:AOTCache=F`) | 1.18 s (0.90 to 1.28) | 2.32 s |

The AOT cache is the fastest, but is not the default: it is 35 MB, took 11 s to make, and must be made again for each jar and JDK.
Leaving out the optimising compiler should cost more on large answers and TLS uploads than it saves here; we did not measure that.
The acceptance tests use it, since their nodes live for seconds.

## The demo without a terminal

Waiting for Ctrl-C would hang a script, and stopping at once would print the address of a console that is gone. So it returns,
leaves the nodes running and says how to stop them. On a terminal the nodes read a pipe from the demo and stop when it closes, so
even SIGKILL leaves none behind. The test harness ties its nodes to the test's JVM in the same way.

`cluster down` trusts a pid file only if that process's command line names the node's folder: after a crash, the number may be a
stranger's.
