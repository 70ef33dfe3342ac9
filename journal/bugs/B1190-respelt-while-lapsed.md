# B1190: a name that is respelt while its certificate has lapsed escapes a revocation

- Status: mended
- Promises: P140, P160
- Tests: writes/respelt_while_lapsed.py

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

LEAF is revoked under `AS9100`, and the site certificate lapses. One sync respells its standard as `AS9100D`, and the next renews it. Both are taken, and DOOR passes. a82eeb51 refused both. A part that goes from `00417` to `417` escapes in the same way, as it did at a82eeb51.

## Cause

`EscapedRevocations` lets an expired certificate escape, and excuses an escape that was there before the write. So the expired one, which nobody had consented to, excused its renewal.

## Fix

Only an escape by a certificate that lasts excuses another. The renewal is refused, and the reply names both spellings.
