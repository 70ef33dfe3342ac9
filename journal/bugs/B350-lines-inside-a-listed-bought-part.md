# B350: lines inside a member's part were loaded and never audited, if the buyer listed that number

- Status: mended
- Promises: P72
- Tests: LoadChecksTest, MappingFileTest

## How it showed

DOOR has a LATCH from rivet-co, and the buyer's own file puts an expired PIN inside the LATCH. An item master lists bought parts too, so LATCH was in `part.csv`. The load was taken, and DOOR passed.
It was also taken, listed or not, if the bill came first and the purchase in a later load.

## Cause

The check took a row in `part` as proof that the buyer makes a part of that number, and looked only at new bills.

## Fix

`BoughtPartCheck` looks at each number that a load leaves both bought from a member and with a bill, if the load gives a line of either kind, new or not, or removes a sign that the part is the buyer's own. It wants a better sign that the buyer makes one too ([the list](../../docs/loading.md#what-is-refused)).
An indented bill needs no guess, so its reader refuses any line below a member's part.

A finding at audit time was rejected. The stored facts of an honest supplier that sells its own "100" and buys another's are the same, and it could not close the finding in its customers' audits.

The first fix only warned if the buyer listed no products, and had both a row in `part` and a certificate for the number. Buyers keep certificates for what they buy, so that is refused too, and the message gives a way to state each meaning.
The check also gave way to `--force`, and not to `--skip-check assemblies` as the manual said.

At first only new lines were judged. So lines that an earlier release had taken, or whose supplier joined later, passed every night, and so did a load that removed the sign.
An unchanged sync now refuses them. That includes lines saved with `--skip-check assemblies`, since nothing stored tells them apart.

## What is left

Stored lines are not judged until the next load of that bill or purchase.

## Test

`LoadChecksTest.aLineInsideAMembersPartIsRefusedThoughTheBuyerListsThatNumber`, `aBuyersOwnCertificateDoesNotSayWhosePartABillIsFor`, `forceDoesNotSaveALineInsideAMembersPart` and `buyingAPartWhoseBillCameEarlierIsRefused` fail without the fix, as do `anUnchangedSyncRefusesAStoredLineInsideAMembersPart`, `loadingEitherHalfOfAStoredLineInsideAMembersPartIsRefused` and `removingTheSignThatABillIsForTheBuyersOwnPartIsRefused`. `aBuyerMayMakeAPartOfTheSameNumberAsOneThatItBuys` has the three honest cases.

## Cost

Two lookups for each number that a load concerns, or one pass over all the bills if those are over 2,000. The bills are read again only if some number may be both.
