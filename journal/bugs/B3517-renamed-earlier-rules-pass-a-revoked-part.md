# B3517: earlier standard rules with a renamed relation still pass a revoked part

- Status: open
- Promises: P140, P150
- Tests: none
- Kind: false-pass
- Symptom: If a maker has the standard rules of 0.3.0, and has renamed `basis` or `revoked` in them, a part that it has revoked can still pass.
- Workaround: That maker installs the present standard rules.

## How it showed

An independent test of the fix of [B2885](B2885-earlier-rules-pass-a-revoked-part.md) tried 16 edits of the earlier rules at 4a175c79, and these two passed revoked parts. It kept no case.

## Cause

Probably the node no longer recognises such rules as an earlier release's, and so [does not amend them](../earlier-rules-judge-as-the-present.md). That was not traced.
