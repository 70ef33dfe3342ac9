# B1899: `POST /facts` saves a stray revocation with only a warning

- Status: mended
- Promises: P160
- Tests: LoadChecksTest, caveats/stray_revocation_is_only_warned_of.py

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs plain use, and a wrong number.

A maker lists `PIN`, and revokes `500120`, its ERP's number for that part. The reply is 200, with a warning, and `PIN` passes. The control sends the row as CSV, and gets 400.

## Cause

Single facts may come in any order, so [the gate](../one-gate.md) takes a row that matches nothing for one whose part is still to come. [B613](B613-post-facts-takes-slips.md) mended only near matches.

## Why it was left open at first

The request is the same as that of a client which sends a part's revocation or bill before it lists the part, as 0.2.0 allowed. To refuse it would break those clients.
The gate's first form did refuse more, and failed two conformance checks that save such rows. A refusal of stray revocations alone was not tried.
It can't meet both aims: `LoadChecksTest.aSingleFactThatIsNoSlipIsSavedInAnyOrder` sends the revocation of a part that is not listed yet, as the manual of 0.2.0 allows, and that request differs from the mistaken one only in a number that the peer has never seen.

## Fix

A revocation of an unknown part is refused by every way in, once the peer has certificates. A program sends it with its part, or after. A stray line of a bill still gets only the warning, since two conformance checks save such lines. See [the design](../revocations-always-bite.md).
