# B900: `form__is_dated` names the certifier behind a narrowed rule

- Status: open
- Promises: P151, P78
- Tests: access/form_relation_names_a_private_certifier.py
- Kind: security
- Symptom: `form__is_dated` names the certifier behind a narrowed rule.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs an unusual setting.

A maker exports `certificate_of`, `evidence` and its bills only to itself, and `accepted` to all. Its own rule for `certificate_of` asks `defence_approval@testlab`. A rival is denied `certificate_of`. But `?- form__is_dated@maker(N).` gives it that peer's name and that relation's. Shown in 3 of 3 runs; the control passes.

## Cause

DatedRules.java:132–147 builds that relation from the rules of `certificate_of`, and gives it the export of `accepted`. Fix: ask certifiers only if `evidence` is as open as `accepted`.
