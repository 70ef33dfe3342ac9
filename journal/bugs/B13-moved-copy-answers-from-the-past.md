# B13: a moved copy gives complete answers that lack acknowledged writes

Status: open

## How it showed

After a move, the former copy answered at an old version: for up to half a second with no fault, and for as long as its node was cut off.

## Cause

A copy that is alone is right only while no write is taken without it. The survivor took writes with its new partner at once.

## Fix

`Holders` keeps, in the node's own folder, every other machine that may be serving the peer. Copies merge their lists when they meet, before either can serve. A new copy is filled and serves at once, but the primary takes no write while anyone but its partner is on the list. A machine leaves the list in one of three ways.

- It answers `Vacate`, under the same directory, after it has durably marked its copy as left. Its answer hands on its own list. The replication lane is open to it for that.
- It has been replaced, and says so with its old key.
- The owner signs `--former-is-off`.

The last two hand on no list, so they count only if the directory shows no other move that the copy has missed. A machine is known by its first key as well as its present one, so a new key needs no signature. A folder that a move left behind serves only beside a copy that has kept up.

`MovesSimulation` refuted three earlier forms of this, each with an old key that was signed off while its machine went on under a new one, or with a replaced machine that alone knew of another. Two things are left. The first is a limit, which the authority's check of the survivor guards against. If the peer returns to a node that never heard that it had left, and the other copy is taken away before they meet, the peer is left with an old folder that can't know it. The authority refuses that step unless the node serves, and so does the simulation's operator since seed 2046534 showed it. If the node never stopped serving, it has every acknowledged write, but may lack one that was only read.
The simulation's operator can still take that step by two changes in a row, as on seeds 3016845, 3018653 and 3040858, which the authority should refuse too.

The second keeps this bug open, and seed 3020081 shows it. A serving copy misses both the directory that moves it away and the one that brings it back. Meanwhile its partner pairs with a node that had also held the peer long before, and is then replaced. The survivor has that node's key down as settled from its first leaving, so it takes the replaced machine's word, and writes while that node, which has not heard either, still serves. The next thing to try: have the placement say *when* each former copy left, and settle that time along with the key.

## Test

`CopiesTest.noWriteIsTakenWhileAMovedCopyMayStillServeEvenAfterRestarts`, `MembershipIT`, and `MovesSimulation`, whose operator moves, replaces, swaps and changes keys without waiting. The first and last fail when writes do not wait.

The case with a node that is cut off expects a write with no signature, so it now ends as not set up, with "x takes no writes". That refusal is the fix. This project's copy of it ends the cut after 20 s with no write, and then demands both the write and a fresh answer.

## Cost

Writes pause from a move until the former node answers. If it is dead or cut off, they wait for the owner's signature.
