# B30: `quantities` gives wrong totals with exit code 0

- Status: mended
- Promises: P75
- Tests: FormsTest, FormsModelTest

## How it showed

A part whose bill had not been loaded counted as raw, which gave 20 rivets for 520. And a total of 0.0000004 was given as 0.

## Cause

The form never asked which parts are raw. Each line's product was rounded to 18 places before it was multiplied again.

## Fix

The form asks each maker for each part's basis. If any part leads to nothing that is raw or bought from a non-member, no part has a total: each row names that part, and gives the sum so far as a least value.
Sums are kept to 120 significant digits, and rounded to 18 places when they are shown.

## Test

`FormsTest.noPartHasATotalWhileTheContentsOfOneAreUnknown` saw 20 without the fix, and `aTotalIsRoundedOnlyOnce` saw 0. `FormsModelTest` compares totals with exact ones. The case `quantities_total_is_wrong.py` passes unchanged.
Three acceptance tests expected totals over parts that had no bill and were not raw. They now list those parts as raw first.

## Cost

One more call for each part; see [B26](B26-supplier-hides-a-part.md#cost). The demo's airframe has two parts with no bill, so it shows least values and no totals.

## Attempts to break it

A reviewer who did not write the fix found three holes, and mended them.

- A supplier's rules gave a line with another member as the maker and a non-member as the supplier. That marked the member's part as bought for every buyer, so its missing bill went unnoticed, and the total was 20 again.
  Now a part needs no bill only if no line has it from a member. `FormsTest.aSupplierCannotVouchForAnotherMakersPartByCallingItBought` saw 20 without this.
- In an operator's own saved query, any sixth column, such as a unit, was taken for a supplier, and so excused every part. Now only a column called `Supplier` is.
- An operator's own query with an aggregate, which 534a749 took, was refused. `FormsTest.anOperatorsOwnTotalsMayHaveAnAggregateOrAnotherSixthColumn` failed for each of these two.

Negative quantities, and texts as quantities, gave no total. `FormsModelTest` passed on 400 seeds after these changes.
