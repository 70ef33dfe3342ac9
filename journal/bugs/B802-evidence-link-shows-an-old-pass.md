# B802: "Evidence and proofs" shows the green verdict of the last visit

- Status: open
- Promises: P102
- Tests: clients/evidence_link_shows_an_old_pass.py
- Kind: false-pass
- Symptom: "Evidence and proofs" shows the green verdict of the last visit.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Follow a product's link "Evidence and proofs", and return to Portfolio. A supplier revokes a certificate. Follow the link again: the banner is green, with "no findings", and nothing was asked. `peerlog audit` exits with 6. Shown in 3 of 3 runs; the control passes.

## Cause

console/api/session.js:21. `isAnotherLink()` compares with `ownAddress`, which a change of view does not clear, so the link only uncovers the old view. This is a remnant of B44. Clear it in `route()`, or ask in `shown()`.
