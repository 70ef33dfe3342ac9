# B895: verifying a supplier's record tells that supplier your waivers and products

- Status: open
- Promises: P141, P104, P79
- Tests: access/verify_sends_waivers_to_a_records_author.py
- Kind: security
- Symptom: Verifying a supplier's record tells that supplier your waivers and products.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs a hostile member.

A rival hands acme an unsigned record, whose query reads `waived` and `catalogue`, and then calls the rival. acme runs `peerlog verify`, and gets `Verified`. The rival's disclosure log now tells which of its parts acme has waived, and a digit of acme's product. Shown in 3 of 3 runs; the control passes.

## Cause

VerifyCommand.java:69 takes an auditor's rights to be harmless, but they include all that is exported `to self`. So does the console's record/view.js:17. Fix: repeat a free query only if this peer's node signed it, or after a flag.
