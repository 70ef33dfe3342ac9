# B657: an import turns a member's expired part into the peer's own certified one

- Status: mended
- Promises: P178
- Tests: NewNumbersTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

DOOR buys the expired PIN from rivet-co, and acme has a site certificate. Import a document of DOOR that names no supplier for PIN, and has an empty entry for it. Expected a refusal. PIN becomes acme's, raw and certified, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

Naming.java:30 takes "no maker" for the owner, as documented, and ImportPlan never compares that with the stored lines. SPDX's `NOASSERTION` does the same. Object under `makers` when a new own part names no maker and stored lines buy that number.

## Fix

The command says which makers it assumed. The node objects under `makers` if a stored line, or another document of the import, buys that number or one like it, and none has it as the peer's own.
