# B3300: after a start, the port can take no connections for a second

- Status: open
- Promises: P49
- Tests: overload/port_takes_no_connections_for_a_second.py
- Kind: overload
- Symptom: After a start, the port can take no connections for a second.

## How it showed

An independent trace of late refusals found it at 55954b78. The cause and the suggested fix come from reading the code.

A client connects in the instant after the bind, and Vert.x does not take it. `AcceptPacer.channelRead` then throws, as in B2951, and Netty stops accepting for a second. Catch that, and release the permit. The case showed it in 3 of 14 starts, and in none of 12 with that fix.
