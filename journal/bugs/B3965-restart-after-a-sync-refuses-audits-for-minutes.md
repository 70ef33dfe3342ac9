# B3965: after a load or a sync, a restart of all nodes has audits refused for minutes

- Status: open
- Promises: P52
- Tests: none
- Kind: overload
- Symptom: If all nodes restart after a load or a sync, the largest one-core suppliers are full for about five minutes, and most audits get 429.
- Workaround: Bring load on gradually.

## How it showed

[On 100 machines](../hundred-machines-in-turn.md), in three restarts and two builds, 70 to 77% of 120 audits a second were refused for the first three minutes. A fourth restart followed no sync, and 12% were.

## Cause

Not traced. Those suppliers' store threads were busy for that long, and one wrote a new hash index file of 1.4 GB. No fix has been tried.
