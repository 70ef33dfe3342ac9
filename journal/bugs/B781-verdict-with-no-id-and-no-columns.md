# B781: an `as_of` that the asked peer has forgotten gives no columns and no query id

- Status: mended
- Promises: P120, P208
- Tests: promises/verdict_with_no_id_and_no_columns.py

## How it showed

An independent check of clients' requests under faults found it at a82eeb51. It needs plain use.

`forget`, and ask that peer `?- f(K)` as of an earlier version. Expected: the column `K`, `version_gone`, and an id that is in the origin's log, as when the version is another peer's. Got: `"columns": []`, and no `query_id`. A form's verdict also lacks `findings`. Shown in 3 of 3 runs; the control passes.

## Cause

`neverRan` (QueryRoutes.java:161) makes the verdict before the query has an id or is parsed. The same holds for a deadline that passes while it is read. Give out the id first, and take the columns from the text or the form.

## Fix

`UnreadAnswer` gives such a query an id, a line in the log, the columns of its text or form, and a form's counts. Only a text that could not be read by its deadline has no columns. A text that is no query at all gets its 400, as it does at any other version.
