# B2520: a crowd of new TLS connections waits for seconds before it is refused

- Status: mended
- Promises: P35, P49
- Tests: overload/crowd_of_new_tls_connections.py, TakingTurnsTest

## How it showed

1,000 clients connected to a one-core node within half a second, and allowed 2 s. In each of five such crowds, 118 to 298 replies came over a second after the deadline, and 577 to 871 refusals took over a second.

## Cause

Handshakes were paced at 300 a second, and an idle node saved up only 30. A handshake and a refusal together cost the warm loop about 0.5 ms, so it rested while the crowd waited.

## Fix

An idle node saves up 2,100. A lasting flood has the same share as before. No reply was then overdue, and at a warm node no refusal took a second in 10 crowds of 12.
In a JVM's first crowd most refusals still do, which is [B109](B109-admitted-queries-miss.md). [The note on overload](../overload.md) has what else was tried.
