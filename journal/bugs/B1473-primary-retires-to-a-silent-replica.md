# B1473: a primary that is stopped in order gives its last word to a silent replica

- Status: mended
- Promises: P34, P38, P114
- Tests: caveats/primary_retires_to_a_silent_replica.py

## How it showed

An independent test of the fix of B640 found it at 68a74ac1. It needs an ordinary fault.

Pause the first replica of an idle peer, and restart the primary with SIGTERM 8, 25 or 70 s later. The primary and the second replica both give 503, and writes stop. Shown in 3 of 3 runs; the control, with a write after the pause, passes.

## Cause

An idle peer does not probe its replicas, so `Primary.retire` finds both in step and unsuspected, and tells the first. It awaits no answer. It could probe both, and tell the first that replies.

## Fix

Before it closes, the primary asks both replicas to repeat the version that they show, and prefers one that has. That needs no new frame. A silent replica delays the stop by 0.5 s.
