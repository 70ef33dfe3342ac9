# B847: `token revoke` tells only one of two replicas, and says that the replica refuses the token

- Status: mended
- Promises: P81
- Tests: clients/revocation_reaches_one_of_two_replicas.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

Three copies, with the primary down. `token revoke`, given all three addresses, says "the replica has been told, and refuses the token". The first replica, which is in reach of all, still gives rows to that token 15 s later. Shown in 3 of 3 runs; the control passes.

## Cause

The client stopped at the first replica that it could tell.

## Fix

`token revoke` tells every address, and says of each what came of it.
