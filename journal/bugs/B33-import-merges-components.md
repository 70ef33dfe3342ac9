# B33: `import` merges different components of one name

- Status: mended
- Promises: P75, P99
- Tests: AmbiguousBillTest

## How it showed

Two revisions of a bracket, with 2 and 5 screws, needed 10. `symfony/event-dispatcher` and `psr/event-dispatcher` made a loop.

## Cause

Within one document, the bills of components with one number were laid over each other, and group and version were ignored.

## Fix

`Descriptions` holds one rule for all files of an import: the bill of a number must be true of every component that gets it. It refuses different
bills, different groups, and a component that would borrow the bill of another version or maker. A component inside its namesake, a repeated `bom-ref`
or JSON key, and two quantities are refused too. `--with-groups` is the way to import a document whose groups clash.

## Test

`AmbiguousBillTest.differentComponentsAreNeverMerged`: none of its eight documents was refused without the fix. Both cases pass.

## Cost

Some documents that were imported before now need `--with-versions`, `--with-groups` or an edit. Two versions of a part that has no bill in the
documents still count as one number.

## Attempts to break it

A reviewer who did not write the fix reran both cases, which pass, and left one thing as it is: two versions of a part with no bill count as one number. Without `--with-versions` a version is
no part of a number, so the total for that number is true, and no bill is merged. A revision whose bill differs from the stored one is dealt with under B34.
