# B72: an origin replays a sealed call

- Status: mended
- Promises: P65, P87
- Tests: HostileMemberTest, SealKeysTest, security/origin_replays_sealed_call.py

## How it showed

An origin kept a sealed call that it had relayed, and delivered it in a later query. It read a fact that was written afterwards, and the disclosure log named the honest caller.

## Cause

The seal was bound to `attempt ^ id`, and the origin chooses the id. Nor did anything stop the origin from opening the very same attempt again once it had been forgotten, for which the seal fits as it is.

## Fix

The seal is bound to a digest of the attempt and the id. And `SealKeys` opens each batch at most once: it remembers which of a key's last 16,384 nonces it has opened, and refuses older ones.

An origin can still delay a call that was really made, and have it answered once, late. The log is then right about the caller.

## Test

`HostileMemberTest.anOriginCannotHaveASealedCallAnsweredInAnotherQuery` and two tests of `SealKeysTest` failed on the old code.
`security/origin_replays_sealed_call.py` now tries both ways, after it has shown that the call is taken in its own attempt. It passes.

## Cost

**Wire:** the seal's context has changed. Each sealed batch costs one SHA-256 at each end, and each key up to 4 KiB.
A batch that is overtaken by 16,384 others on its link costs its query an attempt.

## Attempts to break it

A reviewer who did not write the fix reran the project's case, which passed, and found that the fix had brought a new fault. A bundle that arrived twice no longer opened, so it was taken for a stale key: the query started over, and an honest node was shunned.
The simulation had not noticed, since its seals open any number of times. A site now drops a batch that it has had before it tries to open it. `HostileMemberTest.aBundleThatArrivesTwiceCostsNoAttempt` saw two attempts without that.

The call that an origin holds back was judged by reading. Nothing bounds the delay but the key's life and the window of nonces, and the callee then reads its latest version. It is one answer for each call that the caller really made.
