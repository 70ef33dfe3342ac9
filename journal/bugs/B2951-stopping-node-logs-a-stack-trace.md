# B2951: a node that is stopping can log a stack trace

- Status: open
- Promises: P103
- Tests: files/stopping_node_logs_a_stack_trace.py
- Kind: operations
- Symptom: A node that accepts a connection while it stops can log a warning with `channel not registered to an event loop`.

## How it showed

[At full size](../full-size-with-twins.md), three of 400 nodes did so within seconds of `SIGTERM`. We saw no other harm.

## Cause

`AcceptingTransport.AcceptPacer` asks for the accepted channel's event loop, though the channel was not registered. That is probably because the loops were shutting down.

## A later case

An independent reading of what the journal, documents and tests admitted wrote it, at 55954b78.

- Steps: keep connecting to a node, and send it `SIGTERM`. Cause: `AcceptPacer.channelRead` asks for the loop of a channel that was not registered. Fix: test `isRegistered()`, and otherwise release the permit.
