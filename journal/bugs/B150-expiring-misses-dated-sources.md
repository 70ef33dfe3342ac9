# B150: `expiring` misses a dated `source`, a raw part's later lines, and a dated `finding`

- Status: mended
- Promises: P74
- Tests: FormsTest

## How it showed

A reviewer of [B130](B130-expiring-misses-a-dated-rule.md)'s fix found three kinds of rules under which `expiring` was complete and listed nothing, though the audit of a day within the period would differ.
Only `source` depended on the day; or a part went on calling itself raw while `component` gave it lines; or `finding` said `certified` until some day. This breaks P74 of [the promises](../../acceptance/promises.md).

## Cause

`DatedRules` did not look at `source` or `finding`, and later lines were fetched only for a part that has a bill today.

## Fix

One test now holds for every relation that an audit reads, `source`, `finding` and `objection` among them: each of its rules that depends on the day must be a standard one, of this release or the last. Names of variables do not count.

`form__is_dated` also says how much depends on the day. If `source` has such rules of its own, that member is asked for each part's sources on each day. If only `component` does, it is asked so for its parts without a bill.
A part whose sources differ from today's is listed, with `its bill changes on`.

## Test

In `FormsTest`, all six cases of `aRawPartIsListedIfTheAuditOfAComingDayReachesSomethingInsideIt`, `anAssemblyIsListedIfItsMakerStopsPassingOnWhatIsInsideIt` and `aPartExpiresWhenTheFindingThatCallsItCertifiedEnds` failed without the fix.
Another test holds that the rules of 534a749 are still not asked about each day.

## Cost

A member with a dated `objection` of its own, or with its own rule for `source` that asks another peer, is now asked about each day. The latter ships all that is inside each of its parts for each day, so a long period over a deep bill can end with `limit`.
The row that is listed is that member's assembly, even if the part that would fail lies below it.

## Attempts to break it

A tester who did not write the fix gave three peers on real nodes 1,068 random variants of the standard rules, with dated sources, lines, findings, bases and standards. In 470 of them certificates could also run out or be renewed.
Each `expiring` over four days was compared with the `upstream` of each of those days. All were complete, and none missed a coming finding or gave too late a day.
