# B729: a revocation of a certifier's certificate is taken, and ends nothing

- Status: open
- Promises: P160, P136
- Tests: writes/revocation_of_a_certifiers_certificate_ends_nothing.py
- Kind: false-pass
- Symptom: A revocation of a certifier's certificate is taken, and ends nothing.

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs an unusual setting.

A rule for `certificate_of` asks a certifier, as standard-rules.md foresees. A revocation of LEAF loads with no warning, and LEAF still passes. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:91 and :125 hold that a part with no stored certificate is a finding anyway. Ask `certified` after the load, or apply revocations to every `certificate_of`.
