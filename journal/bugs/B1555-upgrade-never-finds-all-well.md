# B1555: the manual's rolling upgrade waits for an "All is well" that never comes

- Status: open
- Promises: P45, P202
- Tests: operations/upgrade_never_finds_all_well.py
- Kind: operations
- Symptom: From the first node that is upgraded, `peerlog status` fails with `old_rules`, though the manual says to wait until all is well. The `rules upgrade` of 0.2.0 then says that the rules are the newest.
- Workaround: Go on if `old_rules` is the only problem, and run `rules upgrade` with the new release.

## How it showed

An independent test of the fix of [B1350](B1350-status-overlooks-the-last-releases-rules.md) found it at 8402eae0. It needs plain use.

A peer with the standard rules follows operations.md, which upgrades the owner's tools last. After the first node, `status` exits with 1 and says to run `rules upgrade`. That exits with 0, says "has the newest standard rules already", and changes nothing. Shown in 2 of 2 runs; the control passes.

## Cause

Step 2 of the manual was written before that fix, and the advice does not say which release must run the command. The new `rules upgrade` worked beside a replica of 0.2.0, and both nodes could then run 0.2.0. So the manual and the advice may be all that must change, and the case must then follow them.
