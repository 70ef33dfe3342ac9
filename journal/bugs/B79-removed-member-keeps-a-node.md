# B79: a removed member kept a node in the consortium

- Status: mended
- Promises: P84
- Tests: JoiningTest

## How it showed
A node that the peer had moved from stayed listed after `remove --peer`, linked to the others, and got each new directory.

## Cause
Only the peer's two present nodes were removed.

## Fix
An empty node is removed too if it once held the peer or its certificate names it, unless that certificate names another listed peer. The authority knows of no other tie between a node and a member.

## Test
`JoiningTest.aRemovedPeerLeavesNoNodeBehindThatServedItAlone` failed without the fix. The case `operator/removed_member_keeps_a_node` passes.

## Cost
None.

## Attempts to break it
A reviewer who did not write the fix read it, and reran the first case together with the fixes to replication. It passed. No other attack was run.
