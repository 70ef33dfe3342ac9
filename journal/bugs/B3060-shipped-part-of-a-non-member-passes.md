# B3060: a spare that was bought from a non-member passes its own recall and screen

- Status: mended
- Promises: P244, P246, P247, P352
- Tests: WorldTracesTest, clients/shipped_part_of_a_non_member_passes.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Acme buys TAPE from the non-member Stickwell, for its DOOR, and lists it in `part` and `raw`. It ships lot L7 of TAPE as a spare, loads a notice for lot L7 of Stickwell's TAPE, and declares that TAPE is from RU, which it restricts. No load warns.
  `peerlog recalls` and `recalls TAPE L7` exit with 0 and say "passed", so the customer is not told. `screen origin TAPE` passes on Acme's own `*`. `audit TAPE` says "bought from non-member Stickwell", and `screen origin` finds the same part inside DOOR.
- **Cause:** `Trace.conclude` gives a start its non-member only if `bought_only` holds. That needs `not makes(P)`, and `makes` holds for anything in `part` that has no bill. The standard rules themselves say that "lists of parts often have bought ones too". `PlainModel.makersOf` has the same rule, so the random test agrees.
- **Fix:** give a start an edge for every non-member from which `bom` has it, and one for the peer itself only if the peer makes it too. `status` already goes by `bought_outside`.

## How it was mended

A start is now its non-members' part unless the peer has its own bill for it or uses its own, whatever `part` lists. A record now names the non-members from which its part is bought, and on an edge to the member a notice counts under any of them. See [the design](../what-a-recall-reads.md), which also has the cost.
