# B27: an incomplete audit shows a recalled part as `certified`

- Status: mended
- Promises: P15, P72
- Tests: FormsTest

## How it showed

A maker's rules took the status `recalled` from a regulator. While the regulator could not be read, the part's row said `certified`.

## Cause

Each row of `evidence` counts the part's certificates, but nothing counted its statuses. So the origin could not see that a row was lacking.

## Fix

The origin itself counts each part's rows of `evidence`, with an aggregate, which has a value only once the maker's answer is whole. A part passes only if that count has come and as many rows have.
Putting the count in the standard rules would have been cheaper, but would not have covered a member with the earlier rules, or with its own.

Any failure used to hold back every aggregate over another peer, which would have made every part a finding. So a count of a single remote atom is now planned as a direct call, whose callee can say that it has finished, as for a negation.

## Test

`FormsTest.aPartDoesNotPassWhileOneOfItsStatusesMayBeMissing` saw `certified` without the fix. `aCountOfOnePeersAnswersDoesNotWaitForAnother` holds the planner to its part. The case `pass_in_incomplete_audit.py` passes unchanged.

## Cost

Each part's evidence is sent twice; see [B26](B26-supplier-hides-a-part.md#cost). In an incomplete audit, the parts of a maker whose status asks other peers may be findings even if the peer that failed is another one.

## Attempts to break it

A reviewer who did not write the fix attacked the direct count. The simulation's first 300 seeds plan only 45 such counts. So its generator was changed, for this run only, to write them in most rules, with constants, repeated and anonymous variables,
the peer itself as the callee, and long chains of tail calls. In 4,828 new seeds, with proofs, modes, paths, a liar and busy nodes, 18,561 were planned, and no seed failed.
On real nodes, with a maker that denied `component` or everything, no part passed on evidence that had not come.
