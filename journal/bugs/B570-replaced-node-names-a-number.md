# B570: a replaced node gives a verdict that names a number, where it owes 503

- Status: mended
- Promises: P33, P36
- Tests: MovedCopyTest

## How it showed

Twice in the promise check's `replace` with seed 949007, on ten nodes that shared two cores. Neither answer had a row.

## Cause

The query reaches its worker after the node has taken a directory that lacks the asked peer. `Blame.originStopped` then has only the peer's number.
`AnswerStream.hasLostItsCopy` looks for the peer's name, and so does not turn the verdict into a 503. `Blame` could take the name from the question.

## Fix

`Blame` takes the asked peer's name from the question.
