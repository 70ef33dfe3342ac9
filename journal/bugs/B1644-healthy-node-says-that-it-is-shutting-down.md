# B1644: a healthy node tells an upload that it is shutting down

- Status: open
- Promises: P99
- Tests: none
- Kind: operations
- Symptom: While a node's memory for requests is full, an upload can rarely get 503, "this node is shutting down", though it is not. The reply says that no row was saved.
- Workaround: Send it again.

## How it showed

Once, for a sync of 600 lines, in [half an hour of all requests at once](../all-requests-at-once.md). In the same seconds, other requests of that token lost their memory. The node went on serving.
It has not been repeated, so no test shows it.

## Cause

Not found. Inside an upload, that refusal comes only from a `RejectedExecutionException`, or from `Exchange.whyInterrupted` when the thread is interrupted and its request is not.
A reading of `ReusedThreads`, `Interruptible` and the executors that a load uses found no way to either.

A second reading added the actions that run when another request's memory is revoked, the permits, and the payer of a load's work, and found none either. With no cause, no fix was tried.
