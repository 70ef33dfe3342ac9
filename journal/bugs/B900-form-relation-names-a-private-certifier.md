# B900: `form__is_dated` names the certifier behind a narrowed rule

- Status: mended
- Promises: P151, P78
- Tests: access/form_relation_names_a_private_certifier.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs an unusual setting.

A maker exports `certificate_of`, `evidence` and its bills only to itself, and `accepted` to all. Its own rule for `certificate_of` asks `defence_approval@testlab`. A rival is denied `certificate_of`. But `?- form__is_dated@maker(N).` gives it that peer's name and that relation's. Shown in 3 of 3 runs; the control passes.

## Cause

`DatedRules` built that relation from the rules of `certificate_of`, and gave it the export of `accepted`.

## Fix

It asks certifiers only if `evidence` is as open as `accepted`. Otherwise it says that the rules are dated, which is always safe.
