# B803: the Portfolio stays green after the console's own Upload, and can't be asked again

- Status: mended
- Promises: P102, P215
- Tests: ConsoleFreshnessIT

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Open the Portfolio, upload a revocation of the product, and return. It is still green, with no time and no button to ask again. `peerlog audit --all` exits with 6. Shown in 3 of 3 runs; the control passes.

## Cause

The Portfolio asked once. The banner left out the time, and hid "Ask again" for a complete answer.

## Fix

Every banner says when it was asked, and offers "Ask again". A change that this tab makes, or may have made, to facts or rules has Portfolio and Ask asked again when they are next on show, or at once if one is.
Asking on every change of view was rejected: a portfolio is costly, and a page that stays in view grows old all the same.
