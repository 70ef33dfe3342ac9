# B651: an expired certificate hides that a revocation misses the current one

- Status: open
- Promises: P160
- Tests: files/expired_certificate_shields_a_respelt_one.py
- Kind: false-pass
- Symptom: An expired certificate hides that a revocation misses the current one.

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

LEAF had an `AS9100` certificate until 2023, and its renewal says `AS9100D`, which is accepted. Revoke it under `AS9100` in 2026. The load succeeds with no warning, and LEAF passes. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:113 is content if any certificate has the standard, whatever its days, and then looks no further. Run `escapes` against every certificate and site certificate that held on that day.
