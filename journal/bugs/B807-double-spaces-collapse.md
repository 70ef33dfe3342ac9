# B807: two spaces in a part's number are shown as one

- Status: mended
- Promises: P102, P215
- Tests: clients/double_spaces_collapse.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

A certified part has two spaces between `PIN` and `8`. The tree, the green banner and the report all show `PIN 8`, which is another part. Shown in 3 of 3 runs; the control passes.

## Cause

Only a space at either end was spelled out, and HTML collapses the others.

## Fix

A space that follows another is spelled out, as `‹U+0020›`, in the console and in the report's second layout. `pre-wrap` was rejected: one space more is hard to see, and is lost at a line's end. Reports of the first layout stay as they are, so that they verify.
