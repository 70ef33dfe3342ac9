# B615: `verify` passes a record whose signature is false

- Status: mended
- Promises: P98, P180
- Tests: caveats/verify_ignores_the_signature.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

Change who asked inside a record's signature. `peerlog verify --ca` says `Verified`, with no word of the signature. The console's Compare checks none either. Shown in 3 of 3 runs; the control passes. Admitted: records, console.

## Cause

`verify` checked signatures only with `--offline`, and the console never did.

## Fix

Both check any signature. `verify` believes the signer if it holds the peer now, or if `ca.pem` vouches for it, and otherwise warns. Four older cases forge a record's date. They now also remove its signature, which would give the forgery away before the date is checked.
