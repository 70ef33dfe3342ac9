# B1211: a dropped part stays raw when a loaded line uses it

- Status: open
- Promises: P174
- Tests: writes/dropped_part_stays_raw.py
- Kind: false-pass
- Symptom: A part that only an old revision called empty passes as raw in a bill that is loaded later.

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

DOOR's first document calls GEARBOX empty, and its second lacks it. A load puts GEARBOX into WING, and WING passes.

## Cause

A dropped part stays raw while nothing has it. Only an import decided afresh.
