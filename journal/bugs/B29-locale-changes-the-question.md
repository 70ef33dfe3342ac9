# B29: with a locale that is not installed, the command line asks about another part

- Status: mended
- Promises: P12, P68
- Tests: LauncherIT

## How it showed

`--form where-used DÜSE-7 acme` was complete and empty, with exit code 0.

## Cause

Java falls back on ASCII if any category of the locale is missing, and puts U+FFFD for each other byte of an argument. The launcher looked only for
the names `C` and `POSIX`.

## Fix

The launcher asks `locale charmap`, and uses `C.UTF-8` if that complains or says ASCII. Whatever the locale, an argument or a line of the interactive
shell with U+FFFD is refused. The console's forms refuse that character too, since a link that is not in UTF-8 is read in the same way.

## Test

`LauncherIT.anArgumentKeepsItsAccentsInALocaleThatIsNotInstalled` and `anArgumentThatCannotBeDecodedIsRefused` both failed without the fix. Both cases
pass. The interactive shell and the console's part have no test.

## Cost

One more short process at each start. A value that really holds U+FFFD can be asked about only by an escape in a query, or over HTTP.

## Attempts to break it

A reviewer who did not write the fix asked about `DÜSE` with a missing Latin-1 locale, with only `LC_TIME` missing, with `POSIX`, and with `-Dfile.encoding=ISO-8859-1`. Each answer was right,
and an argument in Latin-1 was refused.
