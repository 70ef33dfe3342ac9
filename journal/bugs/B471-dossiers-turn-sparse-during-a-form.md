# B471: a maker's change of rules during a form gives false findings

- Status: mended
- Promises: P12, P74
- Tests: DossierTest

## How it showed

In the promise check's `big-walks`, a maker installed dated rules while an `expiring` form ran. The verdict was complete, at the version before. But each of that maker's parts that should have passed was a finding: "the evidence conflicts".

## Cause

The newest rules decide whether a maker gives full dossiers or sparse ones, whatever version is read. So the query started over, and its second attempt got sparse ones. A walk keeps what earlier attempts have found, so the form had both kinds.
Each kind counts the maker's standards, and a second count was a conflict.

If one part had both kinds, its evidence was a conflict too, and `quantities` added its lines twice. That needs a part which only the walk reached in one attempt, and the tables in the next. We saw it only by giving a form both sets of rows.

## The fix

An equal count of standards is no conflict. A part's two dossiers count as one if their evidence agrees, and the lines that follow the sparse one are dropped.
In the other order, those lines came by the tables and are not found again, so the answer is incomplete.
