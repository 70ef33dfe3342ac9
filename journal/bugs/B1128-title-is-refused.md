# B1128: a plain title is refused, even with an empty line below it

- Status: mended
- Promises: P154
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. `Products` above `id`, `DOOR` and `WING` is refused, as is `Parts list` above one part. Release 0.2.0 takes both. `Company:,Acme,Printed:,2026-01-05` above a bill is refused with the advice to leave an empty line below it, and again when that is done.

## Cause

`Title` knew no title of one word, and a line with as many fields as the header never reached it.

## Fix

A line that names the relation or has the word "list", where no row does, is a title. So is any line that is set off, unless it has a valid day or number in its place; the advice for that one is to delete or skip it.
