# B3822: a line that a member's own rule ends by the date clears the lots that were shipped with it

- Status: open
- Promises: P244
- Tests: TraceEdgesTest
- Kind: false-pass
- Symptom: If your own rule gives a line only until some day, a notice for that part no longer reaches your shipped lots after that day.
- Workaround: Remove the line's row before its last day is over, or record each lot's inputs.

## How it showed

It was found by reading the code during the fix of [B3516](B3516-three-changes-of-a-bill-leave-no-history.md), and its test shows it.

## Cause

`BillHistory` compares the lines before and after a write, on the day of that write. This line leaves with no write. No fix has been tried.

## A possible fix

Where `source` or `bom` depends on the day, give a shipped lot the lines of its shipment's day too, from the rules' dated twins.
