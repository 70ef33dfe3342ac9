# B1537: a sync of bills erases the rows of coming_line.csv without a word

- Status: mended
- Promises: P153, P162, P147
- Tests: audits/sync_erases_loaded_coming_lines.py, ComingLinesTest

## How it showed

An independent test of the feeds found it at 8402eae0. standard-rules.md lists `coming_line` among what a member may load. coming_line.csv is synced, and `expiring` tells of the change. The unchanged bom.csv is synced: it reports 0 removed, and the finding is gone. `sync --help` says that relations with no file are left alone. A dry run is as silent about the coming lines that an earlier file of bills gave.

## Cause

The mend of B1329, `OutdatedComingLines`, removes every row, and `LoadReport` names only the relations that the client sent.

## Fix

Bills with no first days can't say that a line is cancelled. So their sync needs `--allow-removals` to remove a coming line that they lack. Without that option it stays, with a warning (B1780).
