# B39: piped rules that are not UTF-8 are altered

Status: mended

## How it showed

`banned("Müller")` in Latin-1 was installed with U+FFFD, and the banned supplier passed.

## Cause

Standard input was decoded leniently.

## Fix

It is decoded strictly, for rules, queries, imports and the shell's scripts.

## Test

`ExactCommandsIT.pipedTextThatIsNotUtf8IsRefused` failed without the fix. The case passes.

## Cost

None.
