# B47: a stranger with no token killed any node in seconds

- Status: mended
- Promises: P55, P90
- Tests: StrangersTest, security/stranger_kills_node.py

## How it showed
A node ended with `OutOfMemoryError` after unfinished requests with thousands of tiny headers, after tiny pipelined requests behind a slow one, and after
requests for `/metrics`, or with a false owner's proof, whose client hung up.

## Cause
A node allows 128 KiB for a connection, but a connection could hold far more, and could leave work behind when it closed. Only the bytes of headers were
bounded, and not their number. Vert.x parsed and queued every pipelined request that it had read. Work that comes before a token is known waited for a lock, or
for a processor, in any number.

## Fix
What a stranger makes a node hold is now small, and goes with its connection.

- `RequestDecoder` takes at most 100 headers and trailers, and answers more with 431. It parses no request until the one before has been answered. A client
  that sends more than 32 KiB ahead of a reply is dropped.
- Scrapes, JWTs, owners' proofs and the loading of the console's files each wait in a `FairSemaphore`, which takes addresses in turn. A request leaves the queue when
  its client hangs up. `Exchange` throws if a stranger's work is started in any other way.

## Test
`StrangersTest`. Five of its six tests failed without the fix; the sixth holds that ordinary pipelining still works. The four cases pass, one of them after 146,776
abandoned scrapes.

## Cost
A request with over 100 headers is refused, and a client can't pipeline a large body behind another request.

## Attempts to break it

A reviewer who did not write the fix killed a node of 256 MiB in three more ways, each from 1,500 connections with no token.

- While a false owner's proof waited for its turn, Vert.x went on queueing its body: either a large one, or 10,000 chunks of one byte. `RequestDecoder` now leaves
  the body in the socket until the token has been checked.
- Hundreds of pipelined requests that are refused at once were all answered within one read, and each was held until its reply had been flushed. The next request is now
  parsed only when the reply before it has left. A client that read its replies used to be dropped by the same pile.

`StrangersTest.aBodyIsNotParsedWhileItsTokenIsBeingChecked` and `aRequestIsNotParsedUntilTheReplyBeforeItHasLeft` failed without these changes. With them the node
outlived all three floods, over HTTP and HTTPS. Floods of long headers, of a thousand parameters, of a long `Accept`, of unread files and of chunks sent to `/metrics`
did no harm. Two more tests hold that a large body and `100-continue` work with a new JWT. The cost is one turn of the event loop for each pipelined request.

The original case `security/stranger_kills_node.py` also killed the node again, in all three of its parts, when it ran on three cores. The thread that accepts connections ran
ahead of the event loop without limit, and the closing of earlier connections waited behind the new ones. `AcceptingTransport` now lets at most 256 connections wait for their
loop, and the rest wait in the kernel's queue of 4,096. That case is the only test of this, and it passes again.

A second reviewer looked for honest requests that hang, without TLS. Eight kept connections each sent forty rounds with a new JWT, with bodies of up to 300 kB that were chunked or not, split at random, or pipelined. All got 200, as did a request after 3,000 connections that closed at once.
