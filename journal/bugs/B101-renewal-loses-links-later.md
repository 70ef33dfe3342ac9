# B101: a renewal loses links when the old certificate expires

- Status: mended
- Promises: P93
- Tests: ChangingMembersTest, RenewalsTest

## How it showed

The next review closed all the links that had begun under the old certificate, and 3 writes got 503. This breaks P93 of [the promises](../../acceptance/promises.md).

## Cause

`Link` judges a link by its first certificate.

## Fix

A node sends its renewed certificate over each link. At the next review the other end takes it in place of the first, if the authority issued it for the key that the handshake proved (`Renewals`).

## Test

`ChangingMembersTest.aLinkIsJudgedByTheLatestCertificateAndNotTheOneThatItBeganUnder` failed with the frame ignored, and `RenewalsTest` offers false certificates. The case `operator/renewal_loses_links_later` passes.

## Cost

A new kind of frame, sent once on each link after a renewal.

## Attempts to break it

A reviewer who did not write the fix reran the original case, with a certificate that really expires, and it passed. They also put 100,000 damaged certificates through the checks that `Renewals` makes. None with changed contents was believed, and none threw anything that it does not catch.
