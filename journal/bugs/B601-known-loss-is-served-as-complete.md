# B601: a pair that knows it has lost writes still answers `complete`

- Status: open
- Promises: P1, P12, P14, P41
- Tests: caveats/known_loss_is_served_as_complete.py
- Kind: loss
- Symptom: A pair that knows it has lost writes still answers `complete`.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault (at both copies).

A revocation is acknowledged. One node starts on an old `data/`, the other on an empty one. Their status names the loss, yet a customer's audit exits with 0. Shown in 3 of 3 runs; the control passes. Admitted: runbook, journal/two-bad-disks.md.

## Cause

Reached.java waits only if the peer has moved or has three copies. Fix: always wait (branch `copies-wait`), and let `peerlog restore` leave a mark that counts as consent. If old folders must serve, tell other members in the verdict.
