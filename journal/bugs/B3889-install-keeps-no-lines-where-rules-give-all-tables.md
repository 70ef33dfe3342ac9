# B3889: new rules clear shipped lots at a peer whose rules give all its standard tables

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, forms/install_keeps_no_lines_where_rules_give_all_tables.py

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. The install makes one version, and the shipped lot then passes. A write of facts that takes the same line is kept, and so is the install once `part` has one stored row.

## Cause

`BillHistory.check` returns at an install if `isEmpty(write.after)`, which looks only for stored rows.

## How it was mended

A peer counts as emptied only if the tables that its rules for those read are empty too. The same mistake had made it forget all its lost lines when its last stored part was removed.
A peer with all its facts in the text of its rules is not mended: that is [B3825](B3825-facts-in-the-rules-leave-no-history.md).

It costs such a peer the comparison that others already made. `aPeerWhoseRulesGiveAllItsTablesIsNotEmpty` failed in both ways without the fix.
