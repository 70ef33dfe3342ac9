# B3510: a large graph behind a narrowed export ends a portfolio with `limit`

- Status: open
- Promises: P145, P50, P151
- Tests: size/graph_behind_a_narrowed_export_ends_with_limit.py
- Kind: operations
- Symptom: If very many parts lie behind a supplier that exports its bills only to some, a portfolio ends with `limit` at one of the members below it.
- Workaround: Give that member's node a larger heap, or have the supplier export `source` and `component` to all.

## How it showed

It was seen while B3124 was mended: a test expected a visit for a part behind the peer that refused, and there was none.

## Cause

`AnswerPrivacy.mayKeepContinuation` drops the continuation at a relation that not all may read, since it shows answers to third peers. All that lies behind that peer then runs in the general tables, which can't page away from the origin.

## A fix, not tried

The narrowed peer could list its calls to the origin, which may read them. But the origin would then be the caller of the next tier, so that must be an open peer, and the disclosure logs would name another caller.
