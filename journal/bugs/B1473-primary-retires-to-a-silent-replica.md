# B1473: a primary that is stopped in order gives its last word to a silent replica

- Status: open
- Promises: P34, P38, P114
- Tests: caveats/primary_retires_to_a_silent_replica.py
- Kind: operations
- Symptom: With three copies, if the first replica has gone silent since the last write, even an orderly restart of the primary leaves no copy serving until that replica is back.
- Workaround: Make a write, even an empty one, just before you stop the primary.

## How it showed

An independent test of the fix of B640 found it at 68a74ac1. It needs an ordinary fault.

Pause the first replica of an idle peer, and restart the primary with SIGTERM 8, 25 or 70 s later. The primary and the second replica both give 503, and writes stop. Shown in 3 of 3 runs; the control, with a write after the pause, passes.

## Cause

An idle peer does not probe its replicas, so `Primary.retire` finds both in step and unsuspected, and tells the first. It awaits no answer. It could probe both, and tell the first that replies.
