# B320: a plain move can end a query with `version_gone`

- Status: mended
- Promises: P34, P47
- Tests: FirstVersionTest, promise-check/move

## How it showed

In one of seven runs of the promise check's `move` at ae5fb227, with seed 910101. One query ended so, beside 7,892 complete ones, after three attempts and 0.9 s.
Its peer's replica was being moved, with no kill or cut, and the primary was serving. No row was wrong.

## Cause

That run was not traced, but a deterministic test gives the same verdict. A moved copy takes its readers along, and its successor starts with a loss, as a restarted copy does.
[The rule for first versions](../first-versions.md) relied on the origin's `Hold` reaching the other copy before the next write. After a kill it has a whole restart for that. After a move it has
a fraction of a second, and it sent `Hold` only at its next attempt, and only if its own directory had changed by then.

## The fix

The node that the copy left is still running, and its engine still has the query's first versions. So an origin that doubts a version asks the nodes that its abandoned attempts used for that peer (`Recall`).
Each says which version it read, if any, and for how long it has forgotten nothing. If all of them remember, the origin pins the earliest version and tries again. If one has restarted, has been full, has left the directory or
is silent for 2 s, the verdict is `version_gone` as before.

Rejected: sending `Hold` sooner, which only narrows the race; and handing the readers over in the roll call, which also needs the new copy to prove that no earlier process of its own had served.
