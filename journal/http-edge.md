# The HTTP edge: answers out, CSV in

An audit's rows reach the origin in hundreds of tiny batches, and the rival spends about 4 µs on a fact. So the edge has to cost a small
fraction of a microsecond a row. Figures are CPU time, the median with the range, on a shared 32-core machine at a load of 35 to 70:
good to a factor of 1.5, and no better.

```
tools/test-java -Xmx2g -XX:+UseCompactObjectHeaders org.peerlog.server.http.EdgeBenchmark
PEERLOG_LOG=WARN tools/test-java org.peerlog.server.http.RequestBenchmark
```

## How often to write

| the event loop's cost for 1,000 rows in 500 batches | |
|---|---|
| a write for each batch (`AnswerStream.BUFFER_BYTES = 60`) | 3,449 µs (3,293 to 3,567) |
| **a write at 56 KiB, after 30 ms, or at the verdict** | 307 µs (239 to 365) |

The worker makes the JSON, and wakes the event loop only on those three occasions. A query that takes under 30 ms goes out as one write.
A small write to facts costs the event loop 16 to 62 µs (two runs of the same code); reading and checking the audit's text, 7 to 9 µs, which
is too little to be worth a cache.

## Who writes the JSON

We guessed that a hand-written encoder, copying UTF-8 bytes, would easily beat a general library. It did not.

| a row of three texts | commit | ns | Jackson into nothing, in the same run |
|---|---|---|---|
| by hand, checking each byte | be5e97f | 81 (74 to 106) | 71 |
| by hand, copying the row and checking afterwards | b013c44 | 66 (39 to 80) | 43 |
| **Jackson's `writeUTF8String`, into our buffer** | c64db47 | 112 (110 to 169) | 79 |
| Jackson through `String`, into nothing | | 179 (147 to 216) | 79 |

Against the last column the three are 1.1, 1.5 and 1.4, which these runs can't tell apart. What matters is not to make a `String`, and
Jackson can do that, so our own escaping went. In a profile of the main job, making JSON was 25 of 1,722 samples.

## A client that reads slowly

The engine could be made to wait for it. But then tables at hundreds of peers would be held at one client's pleasure, and the deadline
would depend on it. Instead the engine always runs to its end, and unread rows wait at the origin as JSON. One budget covers them all,
and when it is spent the answer that is furthest behind ends as `limit`. A limit for each answer was the alternative: it has to be large
enough for a million rows, and so bounds nothing when there are 2,000 of them. We did not build the other two.

Vert.x closes a connection only after flushing it, which a client can put off for ever, so `Connections` closes the channel itself.

## CSV: the library lost a field

The first reader (3752199) was FastCSV 4.1.0, wrapped to refuse what it would let by: an unclosed quote, a stray quote, and bytes that
are not UTF-8. It passed every test that we had thought of. Its fuzz target compares what is accepted with a plain regular expression
for RFC 4180, and failed after 13,659 inputs, in three seconds. With the library alone and its defaults:

```
1,"a<CR>b"<LF>next<LF>      is read as the one row  [1, next]
```

A lone CR inside quotes makes it drop that field and take the next line for it. That is a fact that nobody asserted, saved without a word.
With three workarounds already and a fourth needed, we wrote the scanner ourselves (5b85bef), on bytes, so text is never decoded.

| a row of two texts and an integer | ns |
|---|---|
| FastCSV | 192 (119 to 202) |
| **our scanner** | 192 (135 to 195), and 137 (116 to 165) in a later run |

So this was for correctness alone: either reads five million rows a second. End to end, one upload of 8 million rows (194 MB, in key order,
no extra index) to two nodes with 512 MiB heaps took 11.2 s, replicated. Four chunks are under way at once.

A target that asks only "does it crash?" would never have found this.
