# B3560: the monitor reads a new member at version 0, and misses its recalls

- Status: mended
- Promises: P378, P112, P250
- Tests: operator/monitor_reads_a_newcomer_at_version_zero.py

## How it showed

An independent test of the fixes found it at 4a175c79. It comes from the fix of B3007.

- **Steps:** `boltco` joins and loads its data. `forge`, a supplier of acme's, still lists it in `outside`. acme has shipped a FLAP, which is no longer a product, with lot L-1 of boltco's NUT. boltco gives notice of that lot.
- **Seen:** `peerlog recalls` says that SN-1 is affected. The monitor's digest has only the portfolio's `member_in_outside`, and the next one says "no change". In 3 of 3 runs. If forge buys nothing from boltco, the digest has the recall.

## Cause

From reading the code: the portfolio's verdict names `boltco` with version 0, as a mark that it had joined (`SummaryAnswer.versionsOf`). `Monitor.trace` asks *other* forms with `repeating(reached)`. Those that do reach boltco read it at version 0, where it has no rules. `Alerts.isTooOld` takes that `unknown_relation` for an earlier release's node, and says nothing.
Any program that gives one form's `versions` to another has the same trouble, and so may the monitor's `screen`. `Monitor.hasAnswered` also takes the mark for an answer.

## Fix

The attempt at B3007 that caused it was undone before any release. The present directory always counts, so a member is never taken for a non-member.
