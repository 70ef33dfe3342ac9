# B802: "Evidence and proofs" shows the green verdict of the last visit

- Status: mended
- Promises: P102
- Tests: ConsoleFreshnessIT

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Follow a product's link "Evidence and proofs", and return to Portfolio. A supplier revokes a certificate. Follow the link again: the banner is green, with "no findings", and nothing was asked. `peerlog audit` exits with 6. Shown in 3 of 3 runs; the control passes.

## Cause

console/api/session.js asked a link only if it differed from the last address that the page had given itself. A change of view did not clear that. This was a remnant of B44.

## Fix

An address that names a question is always asked, whether a link, Back or the address bar led to it. Nothing is compared, and the page is loaded again only for another peer or token. The last verdict is removed first, so it can't stand under a link that can't be asked.
