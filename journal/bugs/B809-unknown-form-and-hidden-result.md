# B809: a link to an unknown form is silent, and Result and Note are out of view at 1280 px

- Status: open
- Promises: P95
- Tests: clients/unknown_form_and_hidden_result.py
- Kind: operations
- Symptom: A link to an unknown form is silent, and Result and Note are out of view at 1280 px.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

`#ask=upstraem&part=HOOK` opens the first form, with no word on the link. At 1280 px, an audit of three parts needs sideways scrolling to reach Expires, Basis, Result and Note. Shown in 3 of 3 runs; the control passes.

## Cause

console/ask/view.js:132 falls back in silence; show a notice. answer/column-widths.js:43 gives each column its full width, beside the picture; put Result first, or the picture below.
