# B809: a link to an unknown form is silent, and Result and Note are out of view at 1280 px

- Status: mended
- Promises: P95
- Tests: clients/unknown_form_and_hidden_result.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

`#ask=upstraem&part=HOOK` opens the first form, with no word on the link. At 1280 px, an audit of three parts needs sideways scrolling to reach Expires, Basis, Result and Note. Shown in 3 of 3 runs; the control passes.

## Cause

console/ask/view.js fell back on the first form in silence. The table always shared its width with the picture.

## Fix

A link to a form that the node lacks says so. The picture goes below the table unless all the columns fit beside it.
