# B3322: a guess in the second atom is free, also for a member that is denied

- Status: open
- Promises: P344, P249
- Tests: access/guess_in_the_second_atom_is_free.py
- Kind: security
- Symptom: A guess in the second atom is free, also for a member that is denied.

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme buys one part from mill. Its auditor asks `?- source("WING", P, M), component@M("P-17", Part, _, _, _).` for 10,500 wrong numbers, at a few hundred a second. None is counted, the next one gives a bill, and mill's status names nobody. So it goes for lots, with `form__holds@M("BAR", "L-17", …)`.
  A member that is already denied gets the bill of any number in this way. Unlike B620, it needs no write, so any auditor can do it.
- **Cause:** the second atom travels as the walk's continuation. `VisitRun` and `RecordFinder` answer it with no charge, and `Charges.refusal` lets offers of a walk pass. That is sound only if its key is the reached subgoal, and here the key is a constant of the query.
- **Fix:** where `meter.keyOf` of the continuation's binding has a constant of the query, charge it once for each peer, or do not make that atom a continuation.
