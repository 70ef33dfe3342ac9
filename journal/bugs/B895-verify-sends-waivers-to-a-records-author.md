# B895: verifying a supplier's record tells that supplier your waivers and products

- Status: mended
- Promises: P141, P104, P79
- Tests: access/verify_sends_waivers_to_a_records_author.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs a hostile member.

A rival hands acme an unsigned record, whose query reads `waived` and `catalogue`, and then calls the rival. acme runs `peerlog verify`, and gets `Verified`. The rival's disclosure log now tells which of its parts acme has waived, and a digit of acme's product. Shown in 3 of 3 runs; the control passes.

## Cause

`verify` took an auditor's rights to be harmless, but they include all that is exported to the asked peer by name.

## Fix

A query is asked again only if one of the peer's present nodes signed the record, and so has run it already, or with `--trust-query`. The console asks its user. A form needs neither, since its text is the node's own.

Running it with a stranger's rights was rejected: the other members' exports to this peer would have to know, and honest records of `catalogue` would fail.
