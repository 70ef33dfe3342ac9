# Starting a command

**The problem.** `peerlog audit` took 1 to 2 s for an answer of milliseconds. The floor is a JVM that maps a cache, about 0.06 s here, and the launcher's 0.03 s.

Each figure is the median of 15 audits of the demo's K-7731, on four cores of a machine with a load average of 30 to 40. The same setting differed by up to a third between batches, so they only rank things.

| step | wall, s | CPU, s |
|---|---|---|
| No cache | 0.98 | 1.84 |
| The node's cache, 93 MB. `--version` took as long | 0.79 | 1.95 |
| A cache trained on `audit` alone, 36 MB; Java run directly | 0.51 | 1.20 |
| and no replay of its profiles: no gain, dropped | 0.55 | 1.29 |
| and the first compiler only | 0.49 | 0.84 |
| and picocli with stack maps | 0.40 | 0.71 |
| The release: a linked runtime, the launcher, and TLS, JSON and the jars prepared on three threads | 0.76 | 1.41 |
| and only five security providers listed | 0.36 | 0.80 |
| and no `VerifySharedSpaces` | 0.29 | 0.65 |

- Picocli is Java 5 bytecode, which the cache leaves out, so 171 classes were loaded and verified at each start. `tools/AddStackMaps.java` rewrites them when a release is made. A checkout keeps the jar as published, and is slower.
- I expected the small runtime to be faster, and it was far slower. `java.security` still listed providers that had been left out, so Java searched the class path for them, and started Bouncy Castle's.
- The cache must be checked, since one bad page crashes every start. The launcher does that with `cksum`, which uses the processor's carry-less multiply.
- The three threads were not measured alone. A smaller first heap gained nothing, and the interpreter alone took twice as long.
- `query` keeps the optimising compiler, since it may print millions of rows.
- Not tried: a native image, or a resident daemon. Either is a second way to build or run the same command.

The finished release, at a load average of 83 to 110, took 0.44 and 0.50 s, where 8997f7a2 took 1.41 s for the same form. An audit of one part over TLS took 0.51 s. It has not been timed on a quiet machine, so 0.3 s is not shown.
