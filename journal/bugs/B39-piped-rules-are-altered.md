# B39: piped rules that are not UTF-8 are altered

- Status: mended
- Promises: P94
- Tests: ExactCommandsIT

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

## Attempts to break it

A reviewer who did not write the fix piped Latin-1 into `load` and `import`, and UTF-16 into `query -f`. Each was refused with exit code 2. XML that declares another encoding than its bytes have is read as it declares.
