# B36: `import` of a document with no components deletes the product's bill

- Status: mended
- Promises: P99
- Tests: AmbiguousBillTest

## How it showed

A VEX deleted the whole bill, or took the product out of `raw`. A dependency on a service, and XML with `<components/>`, were refused.

## Cause

The product always got a bill, empty if nothing was said. Services' references were unknown, and the library misreads empty XML lists.

## Fix

The product is treated like any component: its bill is replaced only if the document gives or denies contents, and the command says when it is not.
Links to and from services are left out, and make nothing raw. Empty XML lists are removed before parsing.

## Test

`AmbiguousBillTest.aDocumentThatGivesNoContentsLeavesTheBillAlone` and `emptyListsInXmlAreEmpty` failed without the fix. The case passes.

## Cost

A bill in a document that reports vulnerabilities needs `--force`, unless a composition calls it complete.

## Attempts to break it

A reviewer who did not write the fix found that a VEX which lists only its affected components was taken for the whole bill. It can't be told from a bill, so it is now refused as one that
may be incomplete. `AmbiguousBillTest.aReportOfVulnerabilitiesIsAWholeBillOnlyIfItSaysSo` failed before that.
