# B1780: the `sync` of 0.2.0 is refused after a later one has noted a coming line

- Status: open
- Promises: P153
- Tests: audits/earlier_sync_meets_coming_lines.py
- Kind: operations
- Symptom: Once the new command line has synced a file with a line for a later day, the `sync` of 0.2.0 needs `--allow-removals` for the same file and mapping.
- Workaround: Keep to the new command line.

## How it showed

It was seen after the mend of B1537. The refusal says to map `valid_from`, though the mapping has it.

## Cause

0.2.0 sends no coming lines, so `OutdatedComingLines` takes its files for ones with no first days.

## Why it is open

To remove the rows in silence brings back the false pass of B1537. To keep them brings back B1329, where a cancelled line is a finding for good. No mend was tried.
