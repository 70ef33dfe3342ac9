# B3300: after a start, the port can take no connections for a second

- Status: mended
- Promises: P49
- Tests: AcceptingTransportTest, overload/port_takes_no_connections_for_a_second.py

## How it showed

An independent trace of late refusals found it at 55954b78, where it explained 87 of 853 after a restart. The case showed it in 3 of 14 starts. It is a race, which needs one core or busy ones.

## Cause

A client connects in the instant after the bind, and Vert.x closes the connection without giving it an event loop. `AcceptPacer` then asked for that loop, and threw. After any exception, Netty stops accepting for a second.

## Fix

The pacer gives back the room of a connection that no loop has taken. It costs nothing.

## Test

`AcceptingTransportTest.aConnectionThatNoLoopTakesDoesNotStopTheAccepting` failed without the fix.
