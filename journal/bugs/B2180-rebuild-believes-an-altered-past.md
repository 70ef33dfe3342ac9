# B2180: a replica's host can alter earlier versions when a new primary is filled

- Status: open
- Promises: P89
- Tests: ForgedRebuildTest
- Kind: answer
- Symptom: A primary on a new machine checks the latest facts and rules that its replica sends, but not earlier versions. Nor can any primary check the versions that it did not write with this release. If the replica's host has edited those, a query with `as_of` gives its rows.
- Workaround: After a new primary has been filled from another company's machine, run `peerlog verify` on the records that you rely on. If you distrust that host, `forget` the versions before the move.

## How it showed

It is the part of [B605](B605-rebuild-believes-forged-facts.md) that its fix leaves. It needs a hostile host. The test writes a store whose second version lacks two facts, which the third adds.

## Cause

A checkpoint has the code of its last version alone, and that covers only the facts that hold then.

## What has been mended

A primary that has lost only its data [now checks every version that it wrote](B3465-emptied-primary-believes-an-altered-past.md), by codes in its own folder.

## Why it is open

A new machine has no such folder, so the codes would have to come from the replica. A host would then leave them out, and say that it ran 0.4.0 at the time. [The attempt](../primarys-own-codes.md#the-options) found no way to tell that from the truth while a replica may run 0.4.0, or go back to it.
The pass that checks them is built, and takes any codes. Once every copy must keep them, the rest is to store and send them.

No fix would make `as_of` safe from that host, which may answer such a query itself. That a host drops earlier versions has no fix, when it has the only copy.
