# B849: Python calls a good token wrong while the primary waits for its tokens

- Status: mended
- Promises: P212, P214
- Tests: clients/good_token_is_called_wrong.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The primary starts on an empty disk, and has not yet met its replica. `load` raises `RefusedError` 401, "this peer has no such token; ask its owner for one", so a job does not try again. Seconds later the same token works. Shown in 3 of 3 runs; the control passes.

## Cause

`Gate` let `/status` give 401 from a list of tokens that was not current. Only the Java client's writes allowed for that.

## Fix

Until its tokens are current, a copy gives 503 for a token that it does not know, at every route. The Java client's second request, which made up for the 401, is gone. The case waited for 200 or 401 from `/status` to see that the node had started, and now takes 503 too.
