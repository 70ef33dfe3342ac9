# B817: a release trusts the builder's authorities, and not those of the machine that runs it

- Status: open
- Promises: P203, P205
- Tests: operations/release_ignores_the_systems_authorities.py
- Kind: security
- Symptom: A release trusts the builder's authorities, and not those of the machine that runs it.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an unusual setting.

A company's authority is in the machine's trust store. The checkout's `monitor` delivers to its webhook, and the archive's fails with "PKIX path building failed". An identity provider's keys are fetched with the same trust. No remedy is documented. Shown in 3 of 3 runs; the control passes.

## Cause

tools/package:115. `jlink` freezes the builder's `cacerts` into the runtime, so any private authority there is trusted too, and one that the system withdraws stays. Have the launcher use the system's store where there is one, or add a setting.
