# B1322: a certificate counts though its line says that it is suspended or terminated

- Status: mended
- Promises: P155, P157
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the clients found it at cc548139. `sync` exits with 0, and the part passes, with the remarks `Suspended pending audit` and `Temporarily suspended`, the first also in a `Status` under `skip`; with a past day under `Termination date` or `Voided on`; and with `Yes` under `Expired`. A bare `Suspended` is refused.

## Cause

`StateWords` knows `suspended` only as a whole field, or before a few words. `UnreadColumns` knows fewer words in a column's name than in its values.

## Fix

A state may follow a word such as `temporarily` or `certificate`, and be followed by one such as `pending` or `due`. Beside a certificate, those columns' names count as ends. A state in yet other words is still only named as ignored.
