# B204: the documents disagreed on how to upgrade

- Status: mended
- Promises: P45
- Tests: UpgradeDocumentsTest

## How it showed

A tester noted that docs/command-line.md described a rolling upgrade, in which the first node would wait for ever for a partner with another wire version. That is not the rolling restart of P45.

## Cause

The text was written for releases with the same wire version, and did not say so.

## Fix

docs/operations.md has the steps for both cases, and the other documents point there.

## Test

`UpgradeDocumentsTest` fails without the fix. It checks that the documents point to those steps, and that the changelog names the wire version in use.

## Cost

None.
