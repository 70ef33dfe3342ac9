# B3471: a waiver passes a spare whose second supplier has joined

- Status: mended
- Promises: P138, P338
- Tests: EveryReasonTest, forms/waiver_accepts_a_spare_whose_second_supplier_has_joined.py

## How it showed

Mending B3015 left it. No line of the spare's own audit names a supplier, and its status names only the first. A supplier whose site certificate the buyer has loaded is named too, and is found.

## What was considered

- A row of evidence for each supplier would tell every member whom else the buyer buys that number from, with no install that says so.
- The origin could ask its own peer through a new derived relation. That call fails wherever the peer's other copy still runs 0.4.0, so every audit would be incomplete during an upgrade. It is the fix once 0.4.0 is no longer supported.

## Fix

The origin asks its own copy. `JoinedSuppliers` evaluates `bom` and `outside` there, with the member's own rules, at the verdict's version. `OriginFacts` opens that version, for this and for `StoredWaivers`.
It does so only for a part of the origin's own that is said to be bought outside, where no line names the supplier. The query is unchanged, so no audit has another frame or row. If the copy can't read that version, the answer is incomplete. A rule of `outside` that asks another peer counts as having no answer.

With 50,000 such spares on one core, `products` took 2.1 to 3.3 s, where it took 1.6 to 2.9 s, in three warm runs of each. Their assembly's audit took the same, and no count changed.
`EveryReasonTest` draws a spare's suppliers at random, and failed without the fix. A customer of the spare can't read the seller's copy: that is [B3840](B3840-customer-waives-a-spare-whose-second-supplier-has-joined.md).
