# B174: a removed peer that returns without a removed node serves nothing

Status: open

## How it showed
A tester of the fix for [B154](B154-move-beside-an-old-disk.md) found this regression. A peer is removed, and one of its nodes with it. It is admitted again on the other node and a new one. The removed node runs, is dismissed and stops serving, but every query and write gets 503. Nothing is lost. This breaks P38 and P47.

## Cause
A returning peer has a new number, so neither copy is serving. A removed node can only say that it has stopped, and not how far it had come, so `Replicator.departed` ignores it. From the code, `rules install --afresh` on two new nodes should wait in the same way; that was not run.

## Fix
None was tried, for lack of time. Taking the node's word as it is would bring B154's lost writes back, which is worse. The dismissed node should hand over its last place when it confirms the dismissal.
Meanwhile the owner stops that node and signs `--former-is-off`, which also gives up B154's check of the survivor's disk.

## Test
`operator/returning_peer_never_serves.py` is expected to fail.

## Cost
None so far.
