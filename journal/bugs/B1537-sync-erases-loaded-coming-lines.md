# B1537: a sync of bills erases the rows of coming_line.csv without a word

- Status: open
- Promises: P153, P162, P147
- Tests: audits/sync_erases_loaded_coming_lines.py
- Kind: false-pass
- Symptom: Rows that you loaded into `coming_line` yourself are erased without a word by the next sync of bills, and `expiring` is then clean.
- Workaround: Give coming_line.csv to every sync of bills.

## How it showed

An independent test of the feeds found it at 8402eae0. standard-rules.md lists `coming_line` among what a member may load. coming_line.csv is synced, and `expiring` tells of the change. The unchanged bom.csv is synced: it reports 0 removed, and the finding is gone. `sync --help` says that relations with no file are left alone. A dry run is as silent about the coming lines that an earlier file of bills gave.

## Cause

The mend of B1329, `OutdatedComingLines`, removes every row, and `LoadReport` names only the relations that the client sent.
