# B10: a release that refuses a stored rule makes both copies set sound stores aside

- Status: mended
- Promises: P1, P100
- Tests: RefusedRulesTest, HashIndexTest

## How it showed

With stored rules that no longer parsed, both copies called their stores corrupt and went on from empty ones. Going back to the earlier release did not mend that.

## Cause

`RocksStore.open` took any exception for corruption, as the review of storage had suspected.

## Fix

Only a failed check of the files is damage. If the bytes are as they were written and this release can't read them, the copy stops with the reason, and its store stays where it is.

The review also suspected rules that have since been replaced, and backups. Both are mended. If such rules are met while hash index files are brought up to date, those files are dropped. A version with such rules is `version_gone`. A checkpoint or backup whose current rules are refused is refused with that reason, and changes nothing.

A new refusal still belongs in `Preparer`, and never in `Program.parse`: a partner that catches up from the log parses every entry's rules again.

## Test

All three tests of `RefusedRulesTest` failed without the fix. The case `versions/unreadable_rules_empty_both_copies.py` passes.

By hand, a folder and a backup from 534a749 opened with all their facts, and 534a749 opened the folder again afterwards.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix added `HashIndexTest.rulesThatAreNowRefusedAndWereReplacedCostAtMostTheFile`, with a file from under the refused rules and one from before them. Both held, and both fail when that part of the fix is taken out.
