# B3323: once a walk has reached a part, all guesses at its lots are free

- Status: open
- Promises: P249, P344
- Tests: access/lots_of_a_reached_part_are_guessed_for_free.py
- Kind: security
- Symptom: Once a walk has reached a part, all guesses at its lots are free.

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** one query has a portfolio's two rules, and a third that tries 20,000 lots of a reached part with `form__holds`. It is complete, gives the inputs of the two true lots, and mill's status names nobody. Without the walk it is denied.
- **Cause:** `Charges.vouchesFor` tests `reached.contains(callee, binding.columns(0, 1))`, which is the part alone. `CallRouter.vouch` then vouches for the whole key, with its lot.
- **Fix:** test `meter.keyOf(goal, binding)`.
