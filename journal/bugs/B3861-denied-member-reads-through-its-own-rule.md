# B3861: a denied member reads any bill through its own rule, as the atom after `source`

- Status: open
- Promises: P344
- Tests: access/denied_member_reads_through_its_own_rule.py
- Kind: security
- Symptom: A member that is denied for guessing still reads the bill of any number, if a rule of its own asks for it in the atom after `source`.
- Workaround: Export `source` and `component` only to the members that need them.

## How it showed

An independent test had acme denied by mill, and gave acme the exported rule `peek(P, X) :- P = "PIN", component@mill("SECRET", X, _, _, _).`
`?- peek("PIN", X).` is denied. `?- source("WING", P, M), peek@M(P, X).` is complete, and gives what is inside SECRET. No bill of acme's names mill.
Release 0.4.0 does the same. It takes the owner's token, so it gives no more than B620 does. The fix that B3322 suggests would not close it, since the query has no constant in its second atom.

## Cause

This is from reading the code. A call that a walk's subgoal makes to a third peer is answered by `ConsultedPeers.answer`, from a site or from a visit. That checks the exports, and never asks the `BindingMeter`. Only calls to tables pass `Charges.refusal`.

## A possible fix

Have `ConsultedPeers` decline a call whose caller is the origin and whose goal the meter charges. The caller's tables then make it, and it is charged.
