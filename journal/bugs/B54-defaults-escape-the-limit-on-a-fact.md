# B54: defaults escape the limit on a fact

- Status: mended
- Promises: P54, P66, P67
- Tests: ColumnDefaultsTest

## How it showed

Rules that added 40 columns with long defaults ran the node out of memory. A short default took a stored fact over 32 KiB, after which it could be neither read nor removed.

## Cause

Nothing compared defaults with the limit, and an index was built from a whole page of widened facts at once.

## Fix

`Preparer` refuses, with `too_large`, a new or changed declaration whose defaults pass the limit together, or would take any saved or prepared fact over it. Stored rules are parsed as before. `Catalog` saves widened facts as soon as it has 2 MiB of them.

A fact that 534a749 has already made too long stays so.

## Test

Two tests of `ColumnDefaultsTest` had their rules accepted without the fix: `aDefaultMayNotMakeAFactTooLongWhetherItIsSavedOrOnlyPrepared` and `defaultsThatAreTooLongTogetherAreRefused`. Both cases pass.

## Cost

Adding a text column with a default reads the relation once more, and that peer's writes wait meanwhile.

## Attempts to break it

A reviewer who did not write the fix tried a real node with short rows, as JSON and as CSV, that defaults would take over the limit, and with a second widening of a fact that was near it. Each was refused. A default that fitted was accepted, and the fact could still be removed.
