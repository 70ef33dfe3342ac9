# B912: one `audit --all` kills both of the peer's nodes

- Status: mended
- Promises: P53, P54, P90, P145
- Tests: FormWorkTest

## How it showed

An independent test of size and load found it at a82eeb51. It needs a hostile member.

A supplier's kit has one number from 1,500 non-members. Its customer has the kit in 15,000 products, and its auditor runs `audit --all`. The primary ends with `OutOfMemoryError`; the command moves on, and so does the replica. Only facts are needed. With 1,500 different numbers, an answer as large is complete. Shown in 3 of 3 runs; the control passes.

## Cause

Portfolio.java:91. An iterator over `mapMulti` buffers all the rows of one part (suppliers × products' names), uncharged. `findings` also keeps an uncharged `BitSet` for each supplier. Make one supply's rows at a time.

## Fix

`Portfolio` finds one finding's products, and makes its rows, only when they are to be sent.

Shown by `FormWorkTest.aPortfolioMakesTheRowsOfOneSupplierAtATime`.
