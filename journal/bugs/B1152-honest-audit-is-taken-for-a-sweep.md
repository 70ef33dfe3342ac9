# B1152: an audit of a true bill is taken for a sweep

- Status: open
- Promises: P70
- Tests: access/honest_audit_is_taken_for_a_sweep.py
- Kind: operations
- Symptom: A maker whose own rules certify parts from its own table denies an auditor for a day, after 5,000 of them.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

A maker adds `certified(P) :- stock(P).` A buyer of 12,000 such parts asks which sources are not certified. It is `denied`, and so are its proofs for a day. 0.2.0 answers.

## Cause

`PartNumbers` looked only in the standard tables.
