# What the review saw or suspected of tokens and operations, with no case

The review of 534a749 listed these beside its numbered bugs.

| what it said | outcome | test |
|---|---|---|
| A `--data` folder that already exists keeps its mode, so others can read the facts. | True. A node now takes others' rights off that folder at its start, and warns if it may not. | `NodeTest.aDataFolderThatWasThereAlreadyIsClosedToOtherUsers`, which failed first |
| A JWT whose header is `null` gets 500. | True. It gets 401 now. | `IdentityProviderTest`, which failed first |
| When its node is down, the console leads owners to the replica, whose host then sees their tokens. | True. The message now says where an owner's token may go. | none |
| After a swap of roles, `token revoke` with the old order of addresses leaves the token live. | True, and mended with [B15](bugs/B15-moving-the-primary-loses-tokens.md) and [B77](bugs/B77-owners-token-goes-to-the-replica.md). | `PeerClientTest.aRevocationReachesThePrimaryThoughTheRolesHaveBeenSwapped` |
| A product that is listed among its own components is imported as containing itself. | True, and mended as [B37](bugs/B37-product-inside-itself.md). | see there |
| Two placements of one peer in one `admit` move both copies. | True, and mended as [B12](bugs/B12-two-placements-move-both-copies.md). | see there |
| `--drop-tokens` to a node that has held the peer before brings back its old list. | Mended with [B78](bugs/B78-drop-tokens-keeps-them.md). | `KeyringsTest.droppedTokensAreRefusedAtANodeThatWasAwayWhenTheyWereDropped` |
| A client whose first address no longer holds the peer does not try the second. | Mended for reads with [B14](bugs/B14-replaced-machine-serves-on.md). A write fails, and asks for the right address, unless the second node made the token. | `PeerClientTest.aNodeThatNoLongerHoldsThePeerIsPassedOver` |
| `restore` as root leaves files that the service can't write. | Mended with [B100](bugs/B100-new-key-as-root-cuts-off-the-node.md). | `BackupIT`, as root |
| A nightly `backup` of a peer that has lost both disks replaces the good file. | True, and mended as [B7](bugs/B7-backup-replaced-a-better-one.md). | see there |
