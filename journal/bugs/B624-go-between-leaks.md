# B624: an unlisted member reads `.export … to` through a go-between

- Status: open
- Promises: P79
- Tests: caveats/go_between_leaks.py
- Kind: security
- Symptom: An unlisted member reads `.export … to` through a go-between.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

A price is exported to the origin and a broker. When the origin's query reaches a third member, that one's ordinary rule calls the broker, and it reads the price off its own disclosure log. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, B69.

## Cause

Only the origin and the last caller are checked. Fix: a go-between adds its own caller to each call, and keys its tables by that; all must be listed.

## Fix

None was built. The exporter must know every peer between it and the origin, so each call would carry that set, and each go-between would key its tables by it. That is a new wire format, and loops would be walked once for each set.

Without that, the exporter can check only a call's return address. This would stop the case, whose go-between makes a tail call, but not one that joins the answer first. Whether a call is denied would then depend on how a rule is planned.
