# B1195: rules that give `outside` or `revoked` a mode are refused

- Status: open
- Promises: P160
- Tests: writes/rule_with_a_mode_refuses_every_write.py
- Kind: operations
- Symptom: Rules with a `.mode` for `outside` or `revoked` are refused, as failing or too costly.

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

A member adds `.mode outside(+).` or `.mode revoked(+, ?, ?).`, with a rule. The install is refused, since the rules "fail or cost too much". a82eeb51 took them, and its audits were right.

## Cause

`PeerState.forEach` asked for the whole relation, which fits no mode.
