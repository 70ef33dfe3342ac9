# B3080: with one supplier on 0.3.0, the monitor calls an incomplete recall complete, and resolves nothing

- Status: mended
- Promises: P112, P185, P378, P379
- Tests: clients/incomplete_recall_gives_a_complete_digest.py, MonitoredTracesTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** One supplier's nodes run 0.3.0. Overnight, a notice comes for a part behind it, and another is withdrawn for a part that needs no such node. `peerlog recalls` exits with 3. The monitor exits with 0, with `"status": "complete"`, "no change" and "In all", and names nobody.
  The new notice is not told. Nor is any recall or screen resolved, for as long as one such supplier is left.
- **Cause:** `Monitor.noteMissing` drops every `unknown_relation`, while `Alerts.add` still takes the answer for incomplete. The manual says only that `unknown` rows are not told.

## Fix

Every missing member is named, and makes the digest incomplete. So that form resolves nothing until it answers, and the digest says why.
The first case ran nodes of 0.3.0, which this release does not link with. Its fault also arises if only a lot leads to a member that lacks the relations, and the case now sets that up.

An independent reading noted that its case no longer runs nodes of 0.3.0, though their wire versions still overlap with this release's. That scenario is untested.
