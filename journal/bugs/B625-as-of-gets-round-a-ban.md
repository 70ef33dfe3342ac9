# B625: an asker gets round a ban by choosing another peer's version

- Status: open
- Promises: P78, P110
- Tests: caveats/as_of_gets_round_a_ban.py, caveats/slow_query_gets_round_a_ban.py
- Kind: security
- Symptom: An asker gets round a ban that another peer holds, by reading that peer at an earlier version.
- Workaround: Store a ban at the peer that holds the secret.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`shown(X) :- secret(X), not banned@b(X).` X was banned before it was stored, so it was never shown. `as_of` with an old `b` gives it. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, journal/safe-defaults.md.

## Cause

`as_of` may mix versions that never coexisted. Partial fix: deny a call under a negation if the callee's version was replaced before the caller's was written. A chosen `today` is in I4, so `rules check` can only warn.

## Fix

None. An honest query may reach `b` before the ban, and `acme` after the write. Its complete answer then has the row, and `as_of` must repeat that answer. The two peers can't tell such versions from chosen ones without keeping every query for 30 days, and a member could get the same row by holding a query open. A ban that guards a secret has to be stored at the peer that holds the secret.

The second case shows that on real nodes, with no `as_of`: a query reads `b`, waits for a peer that is down, and then reads `acme`. The brief requires exactly that answer, the fixpoint over each peer's facts as of when it first received the query, and outranks the promises above. So no check of `as_of` could keep the row secret.
