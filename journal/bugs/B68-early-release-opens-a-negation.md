# B68: any member reads private facts behind a negation

Status: open

## How it showed

Under `drawing(P, D) :- design(P, D), not embargoed(P).`, a member that sent an early `Release` got both embargoed drawings, although `embargoed` was local and private. This breaks P78 of [the promises](../../docs/promise-list.md).

## Cause

`Site` obeys any `Release`, even with deeper work on its own agenda.

## Fix

None has been made. The next thing to try: treat a `Release` as malformed while the site has deeper work, or has had a deeper failure.

## Test

`acceptance/cases/run.py B68` runs `security/early_release_opens_local_guard.py`, which CI expects to fail. Where the negated relation is another peer's, the member needs no race: it leaves that peer out of the route, and then releases. The case covers only the local guard.
