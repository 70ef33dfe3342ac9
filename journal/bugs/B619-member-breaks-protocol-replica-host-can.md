# B619: a member that breaks the protocol, or a replica's host, can add false rows

- Status: open
- Promises: P12, P15, P86
- Tests: none
- Kind: answer
- Symptom: A member that breaks the protocol, or a replica's host, can add false rows.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

Not yet shown. It can add rows that name honest peers, drop all behind its parts, and alter a relayed proof. A replica's host can do so for half of that peer's queries. Admitted: SECURITY, journal/proofs.md.

## Cause

Replies are unsigned, and nothing compares copies. No fix exists for lies about a member's own facts. Partial: let an owner mark a replica as standby, let `verify` ask the other copy, and sign proofs' steps.

## Fix

None was tried. What a member says of its own facts can't be checked. Rows that name honest peers, and relayed proofs, could be signed by those peers. That needs a new wire format, and a signature for each batch on the audit's main path.

[The check of rebuilds](../checked-rebuilds.md) does not reach this. It needs the primary's secret and reads every fact, while an asker has neither.
