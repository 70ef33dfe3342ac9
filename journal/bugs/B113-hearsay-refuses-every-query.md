# B113: three lying nodes get every query refused at an idle node

Status: open

## How it showed

50 of 50 local queries were refused. This breaks P52 of [the promises](../../docs/promise-list.md).

## Cause

`Forecast` believes what others say about this node's own load.

## Fix

None has been made. The next thing to try: believe it only if the node's own threads are busy.

## Test

`acceptance/cases/run.py B113` runs `security/hearsay_refuses_every_query.py`, which CI expects to fail.
