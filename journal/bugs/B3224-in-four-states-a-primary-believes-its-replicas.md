# B3224: a new primary believes its replica's forged facts in four states

- Status: open
- Promises: P89
- Tests: ForgedRebuildTest
- Kind: security
- Symptom: A primary on a new machine believes its replica's facts if its owner has not heard of a write since a new owner's folder, the upgrade from 0.3.0, or the last four changes of primary, or if that replica was the primary when the owner last heard of one.
- Workaround: After each of those, make one write, and run `peerlog owner place` again. It says when a new primary would believe its replica.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The manual lists the four states: until an upgraded peer's owner has signed, written and signed again; after a new owner; after four changes of primary with no write that the owner heard of; and once a former primary is the replica.

## Cause

In the first three, the owner does not know that the last write has a code which the next primary can open, so an honest replica may have none. In the fourth, the replica's host has a key that may have made it.

## What has been mended

A primary that has served once [has a code of its own](B3465-emptied-primary-believes-an-altered-past.md), in all four states and with no write. And `owner place` [warns as it brings in a primary that has none](B3034-owner-place-does-not-warn-of-a-new-primary.md).

## The attempt

A new primary was made to wait for its owner's signature in each state, unless it was filled from the primary that it succeeds. It was not kept.
An honest replica looks the same, so ordinary moves then needed a second signature, with the peer down meanwhile. Eleven runs of `MovesSimulation`, `ThreeCopiesSimulation` and `ForgerySimulationTest`, which hold that none is needed, failed.

A `peerlog status` that fails in those states was not built. A node does not hear of the placement that ends them, which need not be sent.
