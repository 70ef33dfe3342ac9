# B3561: an audit that pins only the asker takes a new member for a non-member, and passes

- Status: mended
- Promises: P20, P138, P338
- Tests: operator/pinned_asker_unmakes_a_member.py

## How it showed

An independent test of the fixes found it at 4a175c79. It comes from the fix of B3007: before that, the present directory always counted.

- **Steps:** acme writes. `boltco` joins. Then `forge` writes the bill of HINGE, with a BOLT from `boltco`, which it lists in `outside`. acme audits WING with `--as-of` for itself alone.
- **Seen:** complete, "passed, with 1 accepted", exit 0. It reads forge's latest version, which was written after the joining, so there never was a time at which that pass was right. In 2 of 2 runs, and once more with the bill written before the joining. If acme writes anything after the joining, the finding is there.

## Cause

`QueryChecker.membership` drops each member that `as_of` does not name and that joined after the *asker's* version was written. It can't tell a whole verdict from a partial pin, though P20 says that a peer left out uses its latest.
From reading the code, the monitor meets it too. It asks `recalls`, `screen` and `portfolio-expiring` at the portfolio's versions, so a newcomer that the portfolio did not meet is a non-member there. That holds for a part in no present product, and for a supplier that was out of reach during the portfolio.

## Fix

The attempt at B3007 that caused it was undone before any release. The present directory always counts, so a member is never taken for a non-member.
