# B841: with three copies, the command line can't write or revoke after the primary changes

- Status: mended
- Promises: P81, P97
- Tests: clients/three_copies_take_no_write_after_a_swap.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use (of three copies).

Swap the primary and a replica. All copies serve, and HTTP writes work. With tokens from before, `load` and `token revoke` exit with 1: "no signature of this token's owner shows which node is the primary". The feed stops, and the primary still takes the token that was to be revoked. Shown in 3 of 3 runs; the control passes.

## Cause

SignedPrimary.java:29 expects exactly two lines after `primary`, and `second-replica` makes three. So the Java client writes only at the very address that made its token. Python's pattern (_tokens.py:15) is right.

## Fix

The client's pattern takes a placement with a second replica.
