# B1624: an exporter sends its rows to a member that it does not list

- Status: mended
- Promises: P79
- Tests: ProvenOriginTest, caveats/go_between_leaks.py

## How it showed

It is the part of [B624](B624-go-between-leaks.md) that its first case showed.

## Cause

A tail call passes on its caller's return address. The exporter checked the origin and the caller, and then answered that address.

## Fix

For a relation that is not public, the address must be that of a listed peer or of the exporter, at one of that peer's nodes. Under the standard rules an audit's address is the origin's. A tier whose own rule goes on after calling `source` [must be listed](B1750-middle-tiers-rule-denies-an-audit.md). A query that sent such rows to an unlisted peer is now `denied`.
