# B1211: a dropped part stays raw when a loaded line uses it

- Status: mended
- Promises: P174
- Tests: SourcesTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

DOOR's first document calls GEARBOX empty, and its second lacks it. A load puts GEARBOX into WING, and WING passes.

## Cause

A dropped part stays raw while nothing has it. Only an import decided afresh.

## Fix

An upload that gives such a part a use takes it out of `raw`.
