# Balancing load between copies

**The problem.** On 100 machines at the highest rate that they held, the mean one-core machine was 38% idle. About six were full, and those caused the refusals.
They had slow processors, or held a busy origin or popular suppliers. Every peer has a second copy on another machine, but a query chose between the two by its origin's parity alone.

## How it works

Every frame says how busy its sender is, and what share of new queries it asks to be spared. A worker that is over half busy polls its partners five times a second.
It raises its share while it is more than 8 points busier than their mean, and lowers it otherwise. For each attempt, an origin draws by the shares that it has heard, and puts the nodes that it drew in the route's `shunned` set.
