# B3004: `why` gives 404 for a row of the portfolio

- Status: mended
- Promises: P30
- Tests: OwnAuditsTest, forms/why_denies_a_row_of_the_portfolio.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: as for B3003, with no certificate for the part inside PRIMER. If the product that has PRIMER by forge's rule sorts first, `why` says "that row is not in the answer".
- Cause: `Products.firstWith` picks a product whose `source` does not reach the part, and `Grounds.bodyReaching` tries only that one.
- Fix: as for B3003, or pick a product that has the part by lines alone.

## How it was mended

A proof now starts from a product whose own audit reaches the part (`ProductReach`). `OwnAuditsTest` checks the grounds of every row of each random portfolio.
