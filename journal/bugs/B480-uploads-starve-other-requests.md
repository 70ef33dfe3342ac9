# B480: two uploads on one core starve the node's other requests

- Status: mended
- Promises: P9
- Tests: LoadRoutesTest, HostileClientsTest

## How it showed

On 100 machines of one core, each took four uploads at once. On a quarter of them one upload lost its connection, with nothing in the node's log. Twice a small write timed out.
We guessed that the sender had stalled. It had not.

## Cause

Loads ran on virtual threads, and parked for 50 µs every 4 ms to let others run. That works for one. With two on a core, one is always ready when the other parks, and JDK 25's scheduler never gets to the threads that were woken from outside.
In a trial of ten lines, a new virtual thread waited 4 ms beside one such thread, and the whole 3.9 s of the trial beside two.

A third upload that had been waiting for bytes was thus never run to say that they had come, and after 30 s its client was dropped as silent. A small write that needs a check waited in the same way.
Four `curl` uploads to one node showed both: one was dropped at 30.2 s, and a write waited 49 s. With the fix none was dropped, and the longest wait was 0.3 s.

## The fix

A load has a platform thread, which its memory account pays for. From its 10,000th row it runs at a lower priority, so that it gives way to queries.
The reader itself judges silence, and allows an hour of it, since exports do pause. It then replies with the cause, and logs it, as it logs any upload that ends early.
