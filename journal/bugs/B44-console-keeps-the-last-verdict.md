# B44: the console keeps the last verdict under another link, and hides some characters

- Status: mended
- Promises: P102
- Tests: ConsoleValuesIT

## How it showed

A link to a bad part, opened over a green audit, changed only the address. U+034F, U+FE0F and U+3164 were not spelled out.

## Cause

A change of the fragment loads nothing, and only links with a token were noticed. Those characters are in none of the categories that were listed.

## Fix

The page reloads when the address names a peer or a question that it did not put there itself. Every default ignorable code point is spelled out.

## Test

`ConsoleValuesIT.aLinkOpenedOverAnAnswerAsksItsOwnQuestion` failed without the fix. The case passes.

## Cost

Opening such a link drops what the other views of that tab held.

## Attempts to break it

A reviewer who did not write the fix read the change and reran the case, which passes. No other link was tried.
