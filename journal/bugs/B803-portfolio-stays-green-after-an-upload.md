# B803: the Portfolio stays green after the console's own Upload, and can't be asked again

- Status: open
- Promises: P102, P215
- Tests: clients/portfolio_stays_green_after_an_upload.py
- Kind: false-pass
- Symptom: The Portfolio stays green after the console's own Upload, and can't be asked again.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Open the Portfolio, upload a revocation of the product, and return. It is still green, with no time and no button to ask again. `peerlog audit --all` exits with 6. Shown in 3 of 3 runs; the control passes.

## Cause

console/portfolio/view.js:97 asks once, and has no `shown()`. answer/verdict.js:115 hides "Ask again" for a complete answer, and line 135 leaves out the time. Always offer both, and ask again after a change made in this tab.
