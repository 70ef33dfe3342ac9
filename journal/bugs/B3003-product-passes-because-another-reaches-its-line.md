# B3003: a product passes in `products` and `portfolio` because another product reaches its line

- Status: mended
- Promises: P106, P230
- Tests: OwnAuditsTest, forms/product_passes_because_another_reaches_its_line.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: forge adds `source(A, P, M) :- consumable(A, P, M).`, which gives PRIMER and not what is inside it. WING's own audit fails with `unreached_line`. Add a product TAIL whose bill has PRIMER. `products` now says that WING passes, and the portfolio has no row. WING's own audit still fails.
  If a part inside PRIMER fails, the portfolio charges it to WING, although WING's audit has no such row.
- Cause: `Bills.trace` asks whether any product's walk has reached a line, and `Containment` climbs through a holder as if its `source` went on below.
- Fix: have the forms walk a held part's own sources, so that every form reaches the same parts. This mends B3004 too.

## How it was mended

A maker's `form__added_source` now says when its rules do not go on below what they add, or leave lines out, and `ProductReach` then works out what each product's own audit reaches. `ProductFindings` now judges a part once for each `Viewpoint` that some product's own audit has of it, so `portfolio` and `products` share all their code. [The journal](../one-judge-for-every-form.md) has more.
A maker whose node is still 0.4.0 does not say so, and is climbed as before.
