# B218: an idle node refuses all but eight of a small burst of costly queries

Status: open

## How it showed

A tester who attacked the admission that [fails closed](../admission.md#failing-closed) found it on real nodes. Of 20 joins that needed 2 s together and allowed 60 s, 12 got a prompt 429. 534a749 served them all, so that change caused it. This breaks P52 of [the promises](../../docs/promise-list.md).

## Cause

By the code, queries of one size share the worker, so none has left when they are judged. With no departure seen, `Pace.backs` allows seven ahead, however long the deadline.

## Fix

None has been tried yet. The departures could be given a floor. We kept the change that caused it, since before it hundreds of a large burst got 429 only at their deadline.

## Test

`overload/small_burst_at_an_idle_node.py` is expected to fail.

## Cost

None so far.
