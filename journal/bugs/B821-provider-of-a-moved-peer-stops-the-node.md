# B821: a node does not start again once a peer with an identity provider has moved off it

- Status: mended
- Promises: P38, P205
- Tests: operations/provider_of_a_moved_peer_stops_the_node.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

N1 is y's primary, and holds x's replica, with x's provider in node.conf as configuration.md asks. x's owner moves the replica away, which needs nothing of n1's operator. All is well until n1 crashes. Every start then fails over that setting, so y takes no writes. Shown in 3 of 3 runs; the control passes.

## Cause

ClientSettings.java:60. The same test fails once x is removed, and stops an operator from setting the provider up before a move. Warn, and keep the provider unused.

## Fix

The node warns, and keeps the provider for when the peer comes.
