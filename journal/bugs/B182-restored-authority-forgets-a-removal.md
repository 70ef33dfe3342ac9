# B182: a restored authority's folder took a removed peer for a new one

- Status: mended
- Promises: P81
- Tests: JoiningTest

## How it showed
A reviewer noted that a backup lacks the files in `removed/` for later removals. In a test, the authority then let such a peer come back on an earlier node, with its tokens, though only its last nodes knew what had been revoked. This breaks P81.

## Cause
The documents have the administrator take the directory back from a node, but a removed peer's last placement was only in the authority's folder.

## Fix
The directory lists the last placements of the latest 128 removed peers. Before each step the authority writes any that its folder lacks.

## Test
`JoiningTest.anAuthorityThatIsRestoredKnowsWhereARemovedPeerLastWas` fails without the fix. The test of a peer that an earlier release removed now takes that line out of the directory too, since that release wrote none.

## Cost
**Disk and wire:** the directory has `removed` lines, which earlier releases can't read. Members that join later can see where those peers were. Placements that a restored owner's folder had forgotten are still only in the authority's folder.

## Attempts to break it
A tester moved and removed a peer on real nodes, restored the authority's folder from before the removal, and copied a node's directory in. The authority wrote the same file in `removed/` again, and refused a return on an earlier node.
In a cluster that 534a749 had made, the same restore gave the same file, and the peer came back on one of its last nodes with its facts. More than 128 removals were not tried.
