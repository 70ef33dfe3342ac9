# B729: a revocation of a certifier's certificate is taken, and ends nothing

- Status: mended
- Promises: P160, P136
- Tests: SlipGateTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs an unusual setting.

A rule for `certificate_of` asks a certifier, as standard-rules.md foresees. A revocation of LEAF loads with no warning, and LEAF still passes. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:91 and :125 hold that a part with no stored certificate is a finding anyway. Ask `certified` after the load, or apply revocations to every `certificate_of`.

## Fix

A revocation is refused where a rule gives a certifier's certificates straight to `certificate_of`, and so is such a rule where there are revocations. The refusal says to make it a rule for `certificate`, which revocations end. See [one gate](../one-gate.md).
