# B3015: a waiver passes a spare from a member that is listed in `outside`

- Status: mended
- Promises: P138, P338
- Tests: EveryReasonTest, forms/waiver_accepts_a_spare_from_a_member_in_outside.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: acme buys PUMP from hydro, lists it in `raw`, sells it as a spare, and has a waiver for it. hydro has joined, but is still in `outside`, and has revoked PUMP. `peerlog audit WING`, which contains it, fails with `member_in_outside`.
  `peerlog audit PUMP` exits with 0, and says "bought from non-member hydro". `products` passes PUMP too. hydro is never asked.
- Cause: `Judgement.judge` tests `isMember` only for a supply's supplier. No line in the product's own audit leads to it, so it has no such supply, though its status names the supplier.
- Fix: where no line gives a supplier, test those that the maker's evidence names.

## How it was mended

Where no line names a supplier, `Judgement.unaskedMember` tests those that the maker's evidence names. That also covers a customer that buys the spare, whose row was `made_and_bought`, which a waiver could accept.
