# B1780: the `sync` of 0.2.0 is refused after a later one has noted a coming line

- Status: mended
- Promises: P153
- Tests: audits/earlier_sync_meets_coming_lines.py, ComingLinesTest

## How it showed

It was seen after the mend of B1537. The refusal says to map `valid_from`, though the mapping has it.

## Cause

0.2.0 sends no coming lines, so `OutdatedComingLines` takes its files for ones with no first days.

## The two earlier answers

To remove the rows in silence brings back the false pass of B1537. To keep them brings back B1329, where a cancelled line is a finding for good.

## Fix

Bills with no first days neither refuse nor erase. A coming line goes if the bills now have it, or if removals are allowed. Otherwise it stays, and each sync warns of it and says how to remove it.
A cancelled line is then a finding until that is done once. Before, the whole night was refused until then, with its revocations.
