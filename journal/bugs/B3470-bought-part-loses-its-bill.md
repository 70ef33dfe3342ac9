# B3470: a non-member's part loses its bill unasked, and a waiver passes it

- Status: mended
- Promises: P141, P158
- Tests: VanishingPartsTest

## How it showed

A review asked whether the bill that a buyer keeps for a non-member's part can be lost without a word. It could: any write that removed those few lines was taken, unless the file also broke off in its last line.
A revoked part inside went from sight. A member's part would then be `no_bill`, but a non-member's needs no bill, so a waiver with no reasons, or the buyer's word, accepted it.

## How it was mended

`LostBillCheck` refuses an upload or an import that leaves a part with no bill while it is still bought from a non-member. It takes `allow_removals`, or for an import `force`, unless the same write lists the part as raw. `POST /facts` names each line that it removes, and is taken. It costs a lookup for each bill that loses a line, at a peer that has non-members.
