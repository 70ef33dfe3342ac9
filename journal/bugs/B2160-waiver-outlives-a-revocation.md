# B2160: a waiver for an expiry goes on accepting the part after it is revoked

- Status: mended
- Promises: P141
- Tests: WaiverScopeTest, MonitorTest

## Cause

A waiver accepted whatever was found about its part, in every product.

## Fix

See [the scope of a waiver](../scoped-waivers.md).
