# B1356: an admission that is cut short lets a rival sign records as the new member

- Status: mended
- Promises: P111, P85
- Tests: operations/interrupted_admission_lets_a_rival_sign.py

## How it showed

An independent test of the operator's tools found it at cc548139.

A rival's certificate names acme before acme joins. The command that admits acme is killed between saving `directory.txt` and `ca.pem`, and is run again. `ca.pem` never gets the `unplaced-key` line by which `verify` refuses that key.

## Cause

The line was written only by the step whose earlier directory lacked the peer. A folder that is restored from before that step loses it in the same way.

## Fix

Every step of the authority's judges again the certificates that name a peer which has never moved. That also covers a restored folder, and unmarked certificates of 0.2.0, for such a peer.
