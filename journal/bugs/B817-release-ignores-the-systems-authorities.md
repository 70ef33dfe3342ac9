# B817: a release trusts the builder's authorities, and not those of the machine that runs it

- Status: mended
- Promises: P203, P205
- Tests: operations/release_ignores_the_systems_authorities.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an unusual setting.

A company's authority is in the machine's trust store. The checkout's `monitor` delivers to its webhook, and the archive's fails with "PKIX path building failed". An identity provider's keys are fetched with the same trust. No remedy is documented. Shown in 3 of 3 runs; the control passes.

## Cause

`jlink` freezes the builder's `cacerts` into the runtime.

## Fix

A release's launcher names the machine's own bundle of authorities, and `Http.systemTrust` gives it to webhooks, identity providers and the command line. Only a machine with no bundle falls back on the runtime's.
