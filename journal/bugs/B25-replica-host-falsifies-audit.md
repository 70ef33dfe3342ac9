# B25: the replica's host falsifies an audit that is asked at the primary

Status: mended

## How it showed

The host made the primary busy with ordinary calls. It was then passed the primary's audits, and made up complete answers to them.

## Cause

A busy copy [passed auditors' queries to the other copy](../sharing-an-origin.md), and believed the rows that came back.

## Fix

The mechanism is gone, with its two frames, the setting `query.delegate`, and the metrics `peerlog_query_delegated_total` and `peerlog_query_partner_answers_total`.
A node whose `node.conf` still has the setting does not start, and says which line to delete and why.

The host had a second way into such an audit, which is the fourth in [B24](B24-supplier-forges-a-makers-pass.md).

## Test

`BusyOriginTest` holds that a busy primary sends its replica nothing. On the old engine it sent two frames. `NodeFolderTest` has the message.
`security/replica_host_falsifies_audit_at_primary.py` passes unchanged.

`DelegationTest` went with the mechanism. `BusyCopyIT` has the load and the faults of `DelegationIT`, and `tools/simulate --busy` has those of `--delegation`.
`tools/faults delegation` has lost only its demand that partners complete queries.

## Cost

COST
