# B1128: a plain title is refused, even with an empty line below it

- Status: open
- Promises: P154
- Tests: files/title_is_refused.py
- Kind: operations
- Symptom: A plain title is refused, even with an empty line below it.

## How it showed

An independent test of the feeds found it at 76f00299. `Products` above `id`, `DOOR` and `WING` is refused, as is `Parts list` above one part. Release 0.2.0 takes both. `Company:,Acme,Printed:,2026-01-05` above a bill is refused with the advice to leave an empty line below it, and again when that is done.

## Cause

`Title` knew no title of one word, and a line with as many fields as the header never reached it.
