# B1151: a verdict quotes a private name, and withholds a public one

- Status: open
- Promises: P78, P138
- Tests: access/verdict_names_the_wrong_stranger.py
- Kind: security
- Symptom: Under a member's own rules, `unknown_peer` can quote a private value, or name the member in place of a mistyped supplier.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

With `vetted(P) :- contract(P, S), check(S, P).` and an exported `check(S, P) :- certified@S(P).`, a rival's verdict names the private supplier. And one private rule that calls `source@S` with a secret `S`, even if nothing uses it, makes every audit blame acme in place of a mistyped supplier in its public bill.

## Cause

`Exposure` took a name in an exported head for the caller's own, and kept its result by the called relation alone.
