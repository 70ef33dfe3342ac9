# B410: a peer whose first visit has not left is not named at the deadline

- Status: mended
- Promises: P31
- Tests: PulledWalkTest

## How it showed

5 of 1,613 seeds of `tools/simulate --walks --outages` ended, within 10 ms, with an incomplete verdict that left out a peer which had been called and had never answered.

## Cause

A verdict named those for whom the ledger had a message. A call that waits for its round is not in the ledger. Such peers had been left out on purpose, since it is the origin that they wait for.

## Fix

Such a peer is named if it has never answered this query. One that has is still left out.
