# B2030: a revoked part passes if its site is certified to two standards

- Status: mended
- Promises: P140
- Tests: AcceptedFindingsTest

## How it showed

A site held AS9100 and ISO 9001, both accepted. A part was revoked under AS9100, and stayed `certified`.

## Cause

The rules for a site's certificate looked only at revocations to the same standard.

## Fix

Any revocation ends all of a part's cover by sites, a non-member's too. See [the design](../revocations-always-bite.md).
