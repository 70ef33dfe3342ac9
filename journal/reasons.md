# A finding's reasons, as data

## The problem

A finding was one sentence: the first thing that was wrong. A waiver for that closed the rest unseen (B699). The monitor guessed from the words which rows of an incomplete audit it could trust (B698, B709, B1022), and four clients each counted findings in their own way (B616, B702, B804).

## What a row carries

`MakerStatus` reads a maker's words once. An `Outcome` has a list of faults, each with a `Reason`, and knows whether it is settled: its evidence came whole, and so did the origin's standards and waivers.

| option | verdict |
|---|---|
| All reasons in every `Status` | A misspelt part is unlisted and has no bill, so most statuses would change. That breaks programs that compare them |
| Lists of unsettled rows in the verdict | Not signed, not in CSV, and as large as the answer |
| **Columns at the end: `Reasons`, `Settled`, and a portfolio's `Supplier`** | Taken. A passing row grows by 9 bytes of JSON. Only an accepted row or a non-member's part shows further reasons in its status |

A record of 0.2.0 is compared in the columns that it has, and its status may lack those further reasons. One with a row that was wrong no longer verifies against the peers, though its signature does.
A record holds no counts, since a new signed field would fail at clients of 0.2.0. `RecordCounts` works them out from the rows.

## A waiver and a lost bill

We first meant a waiver to close only one kind of fault. But a waiver names no kind, and the interface says that a waived row is accepted. So it is accepted, and says all that is.

The monitor does not know the old bills, and so not what was inside the part.

| option | verdict |
|---|---|
| Resolve nothing in a product that has any part with unknown contents | One lasting waiver would block that product for good |
| Ask for the old bill with `as_of` | Exact, but it needs old versions for each finding, which members drop after 30 days |
| **Hold a finding if such a part has appeared in its product since it was last seen, unless `upstream` shows it to pass** | Taken. It errs in one way: a part that is replaced by one with no bill stays open until that bill is loaded |

The console keeps no products for its last record, so it holds every finding that has gone while any bill was lost.

## The model

`VerdictsModelTest` runs the forms and the real clients against `ConsortiumModel`, for six nights of each random consortium. Its first 200 seeds found four faults in this change:

- One supplier's coming change of bill outranked another's earlier end, so `expiring` gave too late a day.
- A bill that was outdated already could be emptied with no new reason, and the monitor resolved what was in it.
- Totals left out a subcontracted part whose bill had a member's part of the same number.
- A line that names only its own assembly made a supply in `upstream` and none in `expiring`, which may not fetch it.

## Costs

The monitor needs the new columns, so it fails, and says so, if it asks a node of 0.2.0. Its state has format 2, and format 1 is migrated as it is read. `verify` asks one more query.
