# B1351: a proof shows what a rule has read by its peer's own name

- Status: open
- Promises: P78, P80
- Tests: access/proof_shows_what_a_call_by_name_has_read.py
- Kind: security
- Symptom: A proof shows a private value if the rule reads it as `table@acme`, or through a variable that names its own peer.

## How it showed

An independent test of the operator's tools found it at cc548139.

Acme exports `named(P) :- contract@acme(P, S), approved(S).` A rival's proof withholds the contract, and shows its supplier in `approved`. So it does with `contract@Plant`, but not with `contract@self`.

## Cause

`Exposure` took no atom with a peer for a private one.
