# B1351: a proof shows what a rule has read by its peer's own name

- Status: mended
- Promises: P78, P80
- Tests: ExposureTest, access/proof_shows_what_a_call_by_name_has_read.py

## How it showed

An independent test of the operator's tools found it at cc548139.

Acme exports `named(P) :- contract@acme(P, S), approved(S).` A rival's proof withholds the contract, and shows its supplier in `approved`. So it does with `contract@Plant`, but not with `contract@self`.

## Cause

`Exposure` took no atom with a peer for a private one.

## Fix

An atom counts as the peer's own if it names the peer. One with a variable after the `@` is private if the peer has a private relation of that name, so a proof may withhold a little more than it must.
