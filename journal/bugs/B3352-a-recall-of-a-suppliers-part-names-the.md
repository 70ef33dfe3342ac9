# B3352: a recall of a supplier's part names the asker as its maker

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: Ask for a recall of a supplier's part and lot, copied from its notice.
- Expected: That it is not one of your parts, or your lots that hold it.
- Got: One finding, with yourself as maker, and "no bill of materials". So it is on the command line.

## How it was mended

`form__is_foreign` gives that row its own note: it is not one of your parts, and the question without a part finds those that contain it. See [the design](../what-a-recall-reads.md), which also has the cost.
