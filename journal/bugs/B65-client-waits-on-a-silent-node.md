# B65: `backup` waits for ever on a silent node, and a form takes a minute to fail over

Status: mended

## How it showed

`backup` was still waiting after 100 s. With the first node paused, a form with a deadline of 10 s took 63 s.

## Cause

Only queries had a watchdog.

## Fix

Every read has it. A node that is silent and does not answer a probe is left at once if there is another to ask, and otherwise after 30 s. A reply
that has begun is also given up after five minutes without a byte.

## Test

`PeerClientTest.anyReadMovesOnFromASilentNode` timed out without the fix. Silence in mid-file is tested only by the case, which passes.

## Cost

A read that takes over half a second brings probes of `/healthz`.
