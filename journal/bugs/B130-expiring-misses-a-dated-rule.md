# B130: `expiring` misses a part that its maker's own rules recall from a coming day

Status: open

## How it showed

A reviewer of [B31](B31-expiring-misses-a-part.md)'s fix gave an honest maker a rule that recalls a part from next week. `expiring` for 90 days did not list the part, and `upstream` failed it a week later.
534a749 does the same. The form says that it lists what will cease to be certified, so this breaks P74 of [the promises](../../docs/promise-list.md).

## Cause

Every peer is asked about today alone. The origin foresees what certificates say, but it never sees a maker's rules.

## Fix

None has been tried. Asking for each coming day would be exact, and far too costly. The next thing to try is to ask once more, for the last day and at the same versions, which finds every recall that lasts.

## Test

`acceptance/cases/run.py B130` runs `language/expiring_misses_a_dated_rule.py`, which CI expects to fail.
