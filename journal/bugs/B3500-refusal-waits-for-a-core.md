# B3500: a refusal comes late because the event loop waits for a core

- Status: open
- Promises: P49
- Tests: none
- Kind: overload
- Symptom: After a restart under a crowd, requests lie unread while the event loop waits for a core, and get 429 after their first second.
- Workaround: Bring load back gradually, and allow deadlines of 10 s or more.

## How it showed

An independent trace of real nodes found it at 55954b78. Of 853 late refusals after a restart, 727 had lain unread. It is the largest part of [B109](B109-admitted-queries-miss.md).

## Cause

The loop had one share of the cores, like each compiler, worker and copy. A new node's loop needed 9.4% of a core to refuse its crowd, and got about 10%.

## What was tried

This fix was [undone with its test](../overload.md#both-were-undone), since the nodes served far fewer answers with it and its two companions.

`FirstRank` puts the event loops, the acceptor, admission's ticker and the collector ten steps of niceness above the node's other threads. [The note on overload](../overload.md#rank-and-pace) has the runs, and what it costs.

## Its test

The case reads a real node's priorities, with and without the right to raise them. It fails at 55954b78.
