# B3226: probes tell suppliers of unannounced designs

- Status: open
- Promises: P78
- Tests: ProbesTest
- Kind: security
- Symptom: Probes tell suppliers of unannounced designs.
- Workaround: Set `paths.probe = false` on your primary's node.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: By default, probes send suppliers the part numbers in every bill, with no query, also of assemblies that are in no product, such as an unannounced design.
- Admitted in: SECURITY.md, "What you buy".
- Cause, and a fix: `ProbeStarts` takes every assembly. Start from `catalogue(P, product)`, or make it opt-in. Small.

## What was tried

Starting only from products mends it, but probes then found 11 of 472 loops, and the p99 of new audits rose from 0.6 to 2.8 s. See [the counts](../probes-yield.md#probes-from-products-alone).
