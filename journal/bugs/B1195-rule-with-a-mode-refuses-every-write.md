# B1195: rules that give `outside` or `revoked` a mode are refused

- Status: mended
- Promises: P160
- Tests: writes/rule_with_a_mode_refuses_every_write.py

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

A member adds `.mode outside(+).` or `.mode revoked(+, ?, ?).`, with a rule. The install is refused, since the rules "fail or cost too much". a82eeb51 took them, and its audits were right.

## Cause

`PeerState.forEach` asked for the whole relation, which fits no mode.

## Fix

A relation that can't be listed is read from its stored rows, and asked about each part or supplier that the write concerns. A derived revocation of a part that the write does not name is then not compared with its look-alikes.
