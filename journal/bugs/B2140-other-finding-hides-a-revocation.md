# B2140: another finding hides a revocation

- Status: mended
- Promises: P136
- Tests: AcceptedFindingsTest

## How it showed

A part that was revoked after its certificate had expired, or whose certificate had left the register, had the status `expired on …` or `no certificate`. A buyer's waiver for that went on accepting it.

## Cause

The status named a revocation only if that had cut a stored certificate short.

## Fix

A revocation that no later certificate has lifted is the first reason given. See [the design](../revocations-always-bite.md).
