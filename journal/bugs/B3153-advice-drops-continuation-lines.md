# B3153: a refusal's own advice drops lines of a bill, and the audit passes

- Status: mended
- Promises: P157
- Tests: FollowedAdviceTest, lots/advice_drops_continuation_lines.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** An export names the assembly on its first line alone, as several ERPs do. The refusal says "assembly is blank; fill it in, or leave such lines out with skip". Add `bom.skip.assembly = ""`. The line with the expired PIN goes, with a remark, and DOOR passes. The same advice for `lot_input` drops a serial number's second lot, and `recalls` passes.
- **Cause:** `Identifiers.problem` gives that advice for every blank name. `RowFilter` knows of such lines (B664) only where a filter already names the column.
- **Fix:** Give the advice only where a row too few adds findings. Elsewhere, refuse to skip on a blank name while the line's other names are filled. A key that fills a column down would let these exports load.

## How it was mended

The message for a blank name no longer advises `skip`. `ContinuationLines` refuses a mapping that leaves a line out for a blank while the rest of its row is there, in each table where a row too few can hide a finding. A first line, a product's own line and a line of text can still be skipped.

The other messages that advise leaving lines out were read for the same fault. Those for a blank in a filter's column, and for a name of marks alone, led to the same `skip`, and now end at that refusal.
