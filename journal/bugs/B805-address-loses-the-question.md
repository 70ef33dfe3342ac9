# B805: Back skips questions, and the address loses the one on show

- Status: open
- Promises: P95
- Tests: clients/address_loses_the_question.py
- Kind: operations
- Symptom: Back skips questions, and the address loses the one on show.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Audit HOOK and then DOOR in Ask. Back leads to the Portfolio, and not to HOOK. After a visit to another view, DOOR's verdict stands under the address `#view=ask`, so a copied link or a reload loses it. Shown in 3 of 3 runs; the control passes.

## Cause

console/api/session.js:15 uses `replaceState` for questions too, and main.js:32 gives each view a fixed address. Push a question's address, and restore it when Ask is shown.
