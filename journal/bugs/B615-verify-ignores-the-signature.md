# B615: `verify` passes a record whose signature is false

- Status: open
- Promises: P98, P180
- Tests: caveats/verify_ignores_the_signature.py
- Kind: false-pass
- Symptom: `verify` passes a record whose signature is false.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

Change who asked inside a record's signature. `peerlog verify --ca` says `Verified`, with no word of the signature. The console's Compare checks none either. Shown in 3 of 3 runs; the control passes. Admitted: records, console.

## Cause

VerifyCommand.java checks signatures only with `--offline`. Fix: check it whenever a record has one and a `ca.pem` is at hand; otherwise say that it was not checked.
