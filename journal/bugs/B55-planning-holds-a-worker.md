# B55: planning one legal rule holds a worker for 95 s

Status: open

## How it showed

A rule of 94 KB was planned for 95 s, and could not be cancelled. Meanwhile 25 of 63 trivial queries of another peer ended with `deadline`. This breaks P50, P54 of [the promises](../../docs/promise-list.md).

## Cause

`Expression` rebuilds a stream 250 deep at each use, and `BodyOrder` charges fuel for variables and not for operators.

## Fix

None has been made. The next thing to try: work out each literal's variables once, and charge for operators.

## Test

`acceptance/cases/run.py B55` runs `language/planning_a_rule_freezes_the_node.py`, which CI expects to fail. Any auditor can do the same for 1 to 2 s at a time, with a query of 1,006 characters. The case covers only the rule.
