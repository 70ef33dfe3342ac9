# B899: a verdict quotes a value of a private relation

- Status: mended
- Promises: P78
- Tests: NoninterferenceTest

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

Acme exports only `approved(P) :- contract(P, S), not outside(S), certified@S(P).` One supplier in the private `contract` is no member, and is not in `outside`. A rival's verdict names "Secret Forge GmbH" as `unknown_peer`. Shown in 3 of 3 runs; the control passes. SECURITY admits only the names of peers that took part.

## Cause

`CallRouter` reported whatever text stood after `@`.

## Fix

The verdict names the calling peer instead, unless `Exposure` finds that the name is exported, or that peer's owner is asking. [The decision](../what-leaves-a-peer.md) has the options and the costs.
