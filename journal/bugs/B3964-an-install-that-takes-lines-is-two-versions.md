# B3964: an install that takes lines away is two versions, or keeps none

- Status: open
- Promises: P6, P8
- Tests: TraceEdgesTest
- Kind: false-pass
- Symptom: If new rules take a line from the bills of a maker that records no lots, a notice for that part no longer reaches its customers' traced lots. At a maker that records lots the line is kept, but the install then makes two versions.
- Workaround: Record your shipments. After such an install, take the version from the reply.

## How it showed

The promise check's `big-walks` changes members' rules with `if_version`. After the fix of B3516, such an install went from version 3 to 5. Its judge counts one version for each write, so it then reported lost writes and wrong rows at the shifted versions. With one version again, that run had no violation.

## Cause

An entry of the log has rules or facts, and not both. So the lines that new rules take away are saved by a write of their own, just before.

## What was done

Only a peer that records lots pays that second version, since there a false pass would be the worse fault. The rest needs an entry with both, which is a change of the log's format. That was not tried.
`aMakerWithNoLotsKeepsALineThatNewRulesTakeAway` is expected to fail. `aLineThatNewRulesTakeAwayStaysInEarlierLots` shows the two versions.
