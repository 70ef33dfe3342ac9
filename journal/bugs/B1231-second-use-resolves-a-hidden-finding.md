# B1231: a finding behind a lost bill is resolved when its other use ends

- Status: open
- Promises: P112
- Tests: audits/monitor_resolves_a_part_with_two_uses.py
- Kind: false-pass
- Symptom: A finding behind a lost bill is resolved when its other use ends.
- Workaround: Do not trust a `resolved` while a part has unknown contents.

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

DOOR has the revoked WIRE directly, and in the waived SPRING. The spring's bill is lost. A night later, the direct line is replaced. The digest resolves WIRE, and has 0 findings. The control passes.

## Cause

`Comparison.addAll` counts a finding as seen if any of its uses is, so the loss seems older than the sighting.
