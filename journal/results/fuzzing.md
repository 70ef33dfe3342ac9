# Fuzzing

Whatever reads bytes from a client or another member has a [Jazzer](https://github.com/CodeIntelligenceTesting/jazzer) target: a test class
with a `fuzzerTestOneInput` method, which fails on anything but a clean result or a clean refusal.

```
tools/fuzz language.ParserFuzzer 600      # the class under org.peerlog, and seconds
```

A target starts from the files in `server/src/test/resources/fuzz/CLASS/`, if there are any. Its corpus and any failing input are kept in
`server/target/fuzz/`. Turn each finding into a named test.

## Large and costly requests

Most requests that could stop a node are well formed. Another fuzzer sends those, to three real nodes with heaps of 512 MiB:

```
taskset -c 6-9 tools/abuse --node-cores 0-1,2-3,4-5 /tmp/abuse   # 30 minutes; the folder must be new
tools/abuse --seconds 60 --only proof,csv /tmp/abuse             # --help lists the options
```

Tokens of two members send volleys of up to 64 requests of about twenty kinds: large values in rows, bindings, aggregates, proofs and CSV fields,
costly programs and `explain`, writes with many indexes, and thousands of idle connections. Some of them read slowly, or never finish their bodies.
Half of the texts and rows are just at their [limits](../../docs/language.md#limits), and the others have any size.
The fuzzer also takes over a fourth node, whose keys and links it uses to send well-formed frames as fast as they are read. These are the kinds `member-…`: reports for unknown queries,
calls that each open a site, long names, long lists, long bindings, walks, and frames of replication and of tokens. Sometimes it reads no replies.
Meanwhile a well-behaved client audits a product ten times a second, and writes.

These kinds were added for the bugs B46 to B58. `tools/abuse` sends them too. `AbuseIT` does not, and the runs below were made without them.

| from | kinds | aimed at |
|---|---|---|
| a stranger | `stranger-headers`, `-pipelining`, `-scrapes`, `-files`, `-tokens`, on thousands of connections | B47 |
| an auditor | `hub`, `waiting`, `planning` | B46, B51, B55 |
| an owner | `heavy-write`, `defaults`, `replaced-rules` | B49, B54, B58 |
| any member's key, before it is looked up in the directory | `member-directories` | B50 |
| a primary that has met its replica properly | `member-entries`, `-checkpoints`, `-confirmations`, `-revoked` | B48, B49, B52, B53, B134 |
| a member | `member-idle-sites`, `-collisions`, `-addresses` | B56, B57 |

At first they had two runs of under three minutes, with everything on three shared cores (seeds 9101 and 9102). No node died. Of the well-behaved client's 2,800 audits 16 got 429, all during `replaced-rules`, and all but one at the peer whose owner was attacking.
The second run also ended with 100 MiB still held, which `member-idle-sites` alone reproduces: that is B56, which was open then.

Then they had the full 30 minutes, among all the other kinds, at 18d3cbb on the new seed [9201](abuse/9201.txt), again with everything on three cores.
No node died, logged an error, was taken for stuck, or still held memory at the end. Peak resident memory was 1,109 MiB.
The command still failed, since 140 of the well-behaved client's 18,000 audits got 429: 112 at the attacker's peer and 28 at another. Of the 50 that it printed, 44 came during `replaced-rules`.
Its p99 was 1,065 ms against 23 ms alone, which means little on shared cores.

The command exits with 1 if a node dies, ever has 1.5 GiB resident, logs an error or over 8 MiB a minute, or still holds memory at the end, or if any of that client's requests fails or gets 429. It exits with 3 if that
client's p99 is more than 300 ms over its own when alone, and it also prints the ratio. For that figure to mean much, the nodes and the attackers must share no cores.
It leaves `timeline.txt` in the folder, with the time of each volley, audit and late reply.
`AbuseIT` is a short run with no judgement of time. [The journal](../size-limits.md#what-the-fuzzer-still-found) has what it found.

In these runs each node had two cores of its own, and the attackers and the client shared four others, or two from seed 7301 on.

| code | seed | minutes | nodes that died | peak resident memory | audits refused | p99 alone | p99 attacked | ratio |
|---|---|---|---|---|---|---|---|---|
| 587bc01 | 1 | 30 | 0 | 1,243 MiB | 33 of 18,000 | 29 ms | 752 ms | 26 |
| "Let the fuzzer's hostile member start walks" | 3 | 15 | 0 | 1,197 MiB | 8 of 9,000 | 33 ms | 698 ms | 21 |
| c8996b5, but for three commits | [7301](abuse/7301.txt) | 30 | 0 | 1,141 MiB | 10 of 18,000 | 26 ms | 566 ms | 22 |
| a4e3fd7, with a backoff after pauses that was not kept | [7302](abuse/7302.txt) | 30 | 0 | 1,185 MiB | 13 of 18,000 | 23 ms | 898 ms | 39 |

**No node died or passed 1.5 GiB, but the command still fails:** the well-behaved client is sometimes refused, and its p99 is more than 300 ms over its own.
[The journal](../isolation.md) has what was tried. On seed 7301 one volley of 31 queries with `as_of` also had its replies 3.2 s late, where the first run had some that were 9 s late. The command prints those and does not judge them, since they include the time to read a long answer.

## Runs

| target | what it holds | time, on one core | inputs | findings |
|---|---|---|---|---|
| `language.ParserFuzzer` | any text is a program, a query, or refused at a place inside it; no refusal tells an auditor a private name | 10 minutes | 7,198,230 | none |
| `http.format.CsvFuzzer` | any bytes are refused, or read exactly as a regular expression for RFC 4180 reads them | 10 minutes | 9,049,644 | none. An earlier run found that the reader then in use lost a field after a quoted CR ([journal](../http-edge.md)) |
| `http.format.JsonFuzzer` | any body is read or refused; rows that are read come back the same from an answer | 10 minutes | 6,473,543 | none |
| `replication.ReplicatorFuzzer` | any message at any step of a catch-up is obeyed or refused, and never throws | 90 seconds | 1,088,522 | none |
| `transport.mesh.FrameFuzzer` | any bytes on a link are frames or a refusal, however the network cuts them; no unsigned directory is believed | 10 minutes | 4,592,299 | none |
| `engine.MessageFuzzer` | three engines run two queries, and the frames of one are damaged: no bug is reached, it gets a verdict, no private fact leaves, and the other query is exact | 10 minutes | 441,521 | none in this run. Shorter ones found two kinds of forged return address, and a proof of a goal with an ignored column; all are in `DamagedFramesTest` |

`engine.MessageFuzzer` ran for another 10 minutes with the code of a41db27, after the wire format had changed: 621538 inputs, no findings.

Since then it also runs a query whose batches travel as parcels, and asks one more query after the damaged one. At 77fd00a that ran for
7 minutes: 66,504 inputs, no findings. What a hostile member can do with well-formed frames was found by reading, and is in `HostileMemberTest`.
