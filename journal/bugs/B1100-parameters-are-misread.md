# B1100: a quote in the value of `-p` or `--row` gives warnings, or a Java exception

- Status: mended
- Promises: P96
- Tests: clients/parameters_are_misread.py

## How it showed

An independent test of the clients left it as a lead, and its case showed it.

`-p 'part=3/4" BOLT'` printed two warnings of picocli's. The value `\"\""` was refused with `NoSuchElementException`.

## Cause

Picocli respects quotes when it splits an option of a map at its `=`.

## Fix

`NameValueOption` splits at the first `=`, and does nothing else to the text.
