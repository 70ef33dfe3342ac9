# B605: a replica's host can replace acknowledged facts when the primary is rebuilt

- Status: open
- Promises: P2, P4, P89
- Tests: caveats/rebuild_believes_forged_facts.py
- Kind: loss
- Symptom: A replica's host can replace acknowledged facts when the primary is rebuilt.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

The primary loses `data/`, and the host restores a trial cluster's backup in place of its copy. The primary then serves those rows as complete, though its status sees that the history differs. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, journal/limits-without-a-fix.md.

## Cause

An empty primary believes any checkpoint. Fix: the primary signs a running hash of its facts with each entry, and checks it after a rebuild, since its key outlives `data/`. B601's wait would stop this simple form. False confirmations can only be sampled.
