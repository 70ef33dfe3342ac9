# B849: Python calls a good token wrong while the primary waits for its tokens

- Status: open
- Promises: P212, P214
- Tests: clients/good_token_is_called_wrong.py
- Kind: operations
- Symptom: Python calls a good token wrong while the primary waits for its tokens.

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The primary starts on an empty disk, and has not yet met its replica. `load` raises `RefusedError` 401, "this peer has no such token; ask its owner for one", so a job does not try again. Seconds later the same token works. Shown in 3 of 3 runs; the control passes.

## Cause

Gate.java:57 lets `/status` give 401 from a list that is not current. Copies.java:279 knows that, and _copies.py:76 does not. ShellCommand.java:42 and the console's sign-in also begin with `/status`. Give 503 there for an unknown token.
