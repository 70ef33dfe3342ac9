# B3884: a spare's suppliers are judged as if other peers had no facts

- Status: mended
- Promises: P138, P338, P12
- Tests: EveryReasonTest, forms/spares_suppliers_are_read_without_other_peers.py

## How it showed

If your rule for `outside` asks another peer, a waiver can still accept a spare whose second supplier has joined. If the rule negates that call, a sound spare fails as `member_in_outside`, though that member is not in `outside`.
An independent test found it at 0238e701. The false pass is B3471, still there. The false finding is a regression from its fix: at 7c108c5d that spare is accepted. `upstream`, `portfolio`, `products` and both expiring forms show both. The audit of an assembly with the same part is right, and so contradicts them.

## Cause

`JoinedSuppliers.rowsOf` ignores `Answers.asksOthers`, and `LocalQueries` takes a call to another peer to have no answers.

## Fix

Where `bom` or `outside` rests on another peer, the form's query fetches each own part's suppliers in `outside`, with their count, by the standard `uses` and `component`. `JoinedSuppliers` concludes nothing from a rule that asked another peer.
If neither can tell, the part is a finding that says so, with the reason `unknown_contents`, and no waiver accepts it. That is so if the peer has edited or hidden those two relations, or while the other peer is missing, when the finding is not settled. `screen` does not fetch them, so it calls such a spare unknown.

Other peers' queries are unchanged. At such a peer, a query makes two more calls for each line that uses an own part, and its token must be able to read `uses`. `EveryReasonTest` failed without the fix, on both false passes and on the false finding.
