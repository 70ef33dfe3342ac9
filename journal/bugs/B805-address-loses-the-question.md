# B805: Back skips questions, and the address loses the one on show

- Status: mended
- Promises: P95
- Tests: ConsoleFreshnessIT

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Audit HOOK and then DOOR in Ask. Back leads to the Portfolio, and not to HOOK. After a visit to another view, DOOR's verdict stands under the address `#view=ask`, so a copied link or a reload loses it. Shown in 3 of 3 runs; the control passes.

## Cause

Questions replaced the history's entry, and each view had a fixed address.

## Fix

Each question gets an entry in the history, and Ask puts its question back into the address when it is shown. A written query stays out of the address; Back finds it until the page is loaded again.
