# B1897: a header below over 50 rows of title is not found

- Status: open
- Promises: P154
- Tests: caveats/long_title_is_refused.py
- Kind: operations
- Symptom: A file with over 50 rows of title is refused, with the message that its header lacks the columns.
- Workaround: Leave the title out of the export.

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs plain use.

60 lines of a report's selection stand above the header. `sync` exits with 2, and changes nothing. The control has 6 lines, and passes.

## Cause

The reader looks for the header only in the first rows, which it holds in memory.

## Why it is open

No fix was tried. The further it looks, the more lines of a file with two tables could be dropped as a title, and a refusal is the safe side.
