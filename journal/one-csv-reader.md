# One reader of CSV, or two

## The problem

`CsvRows` (205 lines) reads the strict CSV of `/facts/{relation}`, and `supply.feed.csv` reads files as people save them. A review proposed to make the first a fixed mapping of the second, and forecast 200 lines fewer.

## What was tried

It was built, in commit 5de917ae. It reads the stream in one pass, through `CsvFile`, `RowReader` and `SheetReader`, and passes the strict reader's tests as they were.

| | two readers | one |
|---|---|---|
| lines of the server | | 58 fewer |
| CPU to parse a million lines of a bill, four warm runs | 0.55 to 0.64 s | 1.33 to 1.39 s |
| CPU to parse a file of one row | 14 µs | 70 to 84 µs |
| `PUT` of a million new rows, on two new nodes | 3.9, 3.4, 4.7 s | 4.3, 4.6, 5.2 s |
| the same file again, twice in each run | 1.4, 1.5, 1.8, 1.5, 2.1, 1.8 s | 2.3, 2.1, 2.2, 2.4, 2.7, 2.7 s |

The requests were timed alternately against 0.3.0, on a machine that was doing other work, so they are rough. The parsers were timed in one process, and their difference is about that of the requests.

The forecast was wrong since the two already share all that they have in common: `CsvScanner`, `Utf8`, `Date.parse` and `Numeric.parse`. The rest is opposite.
One passes over blank lines, titles and dashes, trims numbers, normalizes accents, fills blanks and renames `self`. The other must store just what the bytes say, and give an error's column.
So most of `CsvRows` came back as exceptions in the shared classes. One was missed at first, and a blank line, which is the empty text in a relation of one column, was refused. Each later kindness to people's files would need such an exception too.

To send the body through `POST /files` with no exceptions was not built. It would drop a row of empty texts without a word, and write each upload to disk first.

## The decision

Keep `CsvRows`. 58 lines are not worth an unchanged night that takes two fifths longer.

A file's contract holds on the strict route as it is. The header must be the declared columns, and each line must have as many fields, so no column goes unread. `POST /load` takes no CSV.
