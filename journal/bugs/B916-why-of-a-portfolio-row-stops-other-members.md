# B916: one `why` for a portfolio's row stops other members' requests

- Status: mended
- Promises: P35, P53, P54, P55
- Tests: FormWorkTest

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

With B915's bills, an auditor asks `why` for the one row, allowing 10 s. No reply comes, and it hangs up. Another member on that node then gets 429 for a `where-used` over one part, and no reply to a write of 10 kB. Shown in 3 of 3 runs; the control passes.

## Cause

Prover.java:97 runs `grounds` under `compute`, whose permit (one for four cores) is handed on only when fuel is spent. `Containment` spends none, so neither deadline nor hang-up stops it. Only small writes and queries with a kept plan go on. Spend fuel there.

## Fix

B915's fix removed the cause. `Containment` climbs once from all of a finding's assemblies, and spends fuel for each climb, so a proof hands on its core and ends at its deadline. `FormWorkTest` counts that fuel for a row's grounds at two sizes.
