# B473: new rules during a form's retries look like a member that changed its answer

- Status: open
- Promises: P33, P34
- Tests: promise-check/big-walks
- Kind: operations
- Symptom: If makers install rules while `expiring` runs, and the query starts over, it can end incomplete with `evaluation_error`: "some member answered differently". No member did.
- Workaround: Ask again.

## How it showed

Twice in one trial of `big-walks`, with seed 930029. For that trial half the questions were `expiring`, and a quarter of the writes changed rules: five times the usual share.
Each of the two queries made five attempts, and over forty programs were installed while it ran. No complete answer was wrong.

## Cause

Not confirmed. As in B471, a peer's present rules help to decide whether it gives a full or a sparse dossier at a pinned version.
If one attempt gets the sparse one and a later attempt the full one, the later attempt lacks rows that the earlier one sent, and the origin takes that for a retraction.
