# B1970: a peer with a lone replica at the asked node is called slow

- Status: open
- Promises: P31, P33, P50
- Tests: caveats/lone_replica_is_called_slow.py
- Kind: operations
- Symptom: With three copies, in the first seconds after the asked node loses the others, a verdict can say `deadline` where `unreachable` is true, and can name the asked peer. The answer is rightly incomplete.
- Workaround: Ask again, with a deadline of 10 s or more.

## How it showed

An independent check of clients' records found it at 34c0b499, in 1 of 3,225 queries with three copies. It needs an ordinary fault.
The asked node had just been cut off. A query with a deadline of 4 s named only its own peer, with `deadline`, and none of those that it could not read.

The case pauses every node but x's primary, and at once asks x for a fact of z, which has a replica on that node. With a deadline of 1.5 s, both z and x got `deadline` in 3 of 3 runs. With 2.5 s, x did in 2 of 3. With 3 s the verdict was right.
In the control the needed peer has no copy on that node, and every verdict names it alone, as `unreachable`.

## Cause

This is from the log and the code, and no fix has confirmed it. A replica of three asks the other copies for their version before it answers, and stops serving only after about 2 s without a reply.
Until then `Blame.isOutOfReach` takes it to be in reach, since its node is the origin. The work that waits for it is counted as a debt of the asked peer too.
In the record, two such replicas stopped one after the other, and each began a new attempt.

## Why it is open

No fix was tried. A replica that waits for its partners would have to tell the origin so. No row is wrong.
