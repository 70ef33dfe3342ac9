# B2951: a node that is stopping can log a stack trace

- Status: mended
- Promises: P103
- Tests: AcceptingTransportTest, files/stopping_node_logs_a_stack_trace.py

## How it showed

[At full size](../full-size-with-twins.md), three of 400 nodes logged `channel not registered to an event loop` within seconds of `SIGTERM`. We saw no other harm.

## Cause

A server that is closing gives a new connection no event loop, and `AcceptPacer` asked for it all the same.

## Fix

That of [B3300](B3300-port-takes-no-connections-for-a-second.md), which also covers a loop that takes no more tasks.

## Test

`AcceptingTransportTest.aConnectionThatNoLoopTakesDoesNotStopTheAccepting` failed with that message without the fix.
