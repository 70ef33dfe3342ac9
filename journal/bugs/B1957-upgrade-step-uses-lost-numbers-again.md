# B1957: the changelog's first step lets lost version numbers be used again

- Status: mended
- Promises: P7, P123
- Tests: none

## How it showed

An independent test of the upgrade from 0.2.0 gave the lead, and it was shown at 45a67bf4. A peer of 0.2.0 is restored at version 2, and has lost 3 and 4.

| the owner signs | the next write | `as_of` 3 |
|---|---|---|
| before the upgrade, as the step said | 3 | complete, with other rows |
| after it | has 15 digits | incomplete |

## Cause

0.2.0 does not [skip numbers](../skipped-versions.md), and this release takes a loss that is signed for as settled.

## Fix

The step now says to stop the feeds, upgrade, and then sign. The peer takes no writes from the upgrade of its first node, and answers nothing from that of its last, until the owner has signed.
A number that 0.2.0 has already used again stays so. No test shows it, since only the words changed.
