# B1152: an audit of a true bill is taken for a sweep

- Status: mended
- Promises: P70
- Tests: SweepTest

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

A maker adds `certified(P) :- stock(P).` A buyer of 12,000 such parts asks which sources are not certified. It is `denied`, and so are its proofs for a day. 0.2.0 answers.

## Cause

`PartNumbers` looked only in the standard tables.

## Fix

It follows the rules of `certified`, `certificate_of`, `makes` and `component` to the tables from which they take the number. Such a table counts if an index begins with that column.
