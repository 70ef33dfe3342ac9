# B619: a member that breaks the protocol, or a replica's host, can add false rows

- Status: open
- Promises: P12, P15, P86
- Tests: none
- Kind: answer
- Symptom: A replica's host can answer falsely for the peer that it hosts.
- Workaround: Place replicas only with members whom you trust.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

It can add rows that name honest peers, drop all behind its parts, and alter a relayed proof. A replica's host can do so for half of that peer's queries. Admitted: SECURITY, journal/proofs.md.

## Cause

Replies are unsigned, and nothing compares copies. No fix exists for lies about a member's own facts.

## Fix

There are three parts. The first two have no fix, and docs/limits.md says why.

- **A member's rows,** even those that name honest peers, are rows of its own relation. An unaltered node gives the same ones if the member writes them as facts, so no check could refuse them. A maker's status counts only from that maker's node.
- **A replica's host** must be believed while the primary is down, since the interface has either copy answer. A comparison while both are up would cost every query twice the work.
- **A relayed proof** is mended: `b` could turn `grade(failed)` at `c` into `grade(passed)`. Now [the origin asks each peer for its own steps](../confirmed-proofs.md).

[The check of rebuilds](../checked-rebuilds.md) does not reach this. It needs the primary's secret and reads every fact, while an asker has neither.

## Opened again

Only the relayed proof was mended, which `ConfirmedProofTest` and `WhyTest` hold. A host's false answer still breaks P12 and P15. `security/new_primary_believes_forged_facts.py` shows how a host swaps its copy.
