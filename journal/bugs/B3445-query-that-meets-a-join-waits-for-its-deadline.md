# B3445: a query that meets a member as it joins waits for its whole deadline, and calls it unreachable

- Status: mended
- Promises: P32, P33, P93
- Tests: membership/query_that_meets_a_join_waits_for_its_deadline.py

## How it showed

It first showed in an independent test's record of six members that left and came back under load: one verdict named a peer both as `unknown_peer` and as `unreachable`, after it had served for over 3 s.
In the case, a asks b, whose rule calls c, and c is admitted again while such queries are sent every 50 ms. A query with 12 s ended after 12 s with "according to node n1: neither of its copies could be reached", when c had served for 11 s. No node had failed.
It showed in 2 of 2 runs. The control, whose queries begin once the asked node has the directory, passes. A member that joins for the first time was not tried. A portfolio that allows hours would wait for hours.

## Cause

This is from reading the code, and was not traced. A node with the new directory reports the newcomer as unreachable, since its copies do not serve yet, and `QueryCoordinator.settle` goes to `AwaitingPeer`. Only a reply to a poll ends that state, and `PeerWatch.pollAbsent` polls only `Debts.absentPeers`, which are peers' numbers. `Attempt.fail` adds one only if the asked node's directory has the reported name at that moment. So nobody is polled, and the directory's arrival starts no attempt.

## Fix

A query that awaits a peer makes another attempt once the directory has changed. That also ends at once a query that waits for a peer which has been removed.
