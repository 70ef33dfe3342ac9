# B3889: new rules clear shipped lots at a peer whose rules give all its standard tables

- Status: open
- Promises: P244
- Tests: forms/install_keeps_no_lines_where_rules_give_all_tables.py
- Kind: false-pass
- Symptom: If your rules give `part`, `bom` and `shipment` from tables of your own, and you store no row in the standard ones, a line that new rules take away no longer counts for your shipped lots, or for your customers' traced ones.
- Workaround: Store one row in `part`.

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. The install makes one version, and the shipped lot then passes. A write of facts that takes the same line is kept, and so is the install once `part` has one stored row.

## Cause

`BillHistory.check` returns at an install if `isEmpty(write.after)`, which looks only for stored rows.

## A possible fix

Take a peer for empty only if those tables have no rules either, or if no table that they read has a row.
