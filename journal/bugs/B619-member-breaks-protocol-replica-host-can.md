# B619: a member that breaks the protocol, or a replica's host, can add false rows

- Status: open
- Promises: P12, P15, P86
- Tests: ProofTest
- Kind: answer
- Symptom: A member that breaks the protocol can alter other peers' steps in a proof that it relays. A replica's host can answer falsely for the peer that it hosts.
- Workaround: Before you rely on a step of a proof, ask its peer directly.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

It can add rows that name honest peers, drop all behind its parts, and alter a relayed proof. A replica's host can do so for half of that peer's queries. Admitted: SECURITY, journal/proofs.md.

## Cause

Replies are unsigned, and nothing compares copies. No fix exists for lies about a member's own facts. Partial: let an owner mark a replica as standby, let `verify` ask the other copy, and sign proofs' steps.

## Fix

None. There are three parts.

- **A member's rows,** even those that name honest peers, are rows of its own relation. An unaltered node gives the same ones if the member writes them as facts, so no check could refuse them. A maker's status counts only from that maker's node.
- **A replica's host** must be believed while the primary is down, since the interface has either copy answer. A comparison while both are up would cost every query twice the work.
- **A relayed proof** could be mended, and the test shows it: `b` turns `grade(failed)` at `c` into `grade(passed)`. Each peer would sign its steps. But a peer of 0.2.0 signs nothing, so the origin must take unsigned steps until no such peer is left, and a forger would strip the signature. It was not built.

[The check of rebuilds](../checked-rebuilds.md) does not reach this. It needs the primary's secret and reads every fact, while an asker has neither.
