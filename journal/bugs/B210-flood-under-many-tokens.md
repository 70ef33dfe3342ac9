# B210: one member's flood under 100 tokens gets another member's audits refused

Status: open

## How it showed

A tester who attacked the fix of B131 found it on real nodes. A member asked 300 costly queries a second at its own one-core node. Another member's audits there, at an eighth of the capacity, got a prompt 429 in 40 of 45, 40 of 46 and 43 of 46 cases. With 1 or 10 tokens, none did. This breaks P54 of [the promises](../../docs/promise-list.md).

## Cause

It has not been traced. An overloaded origin counts running queries by token, and not by member, which would fit.

## Fix

None has been tried.

## Test

`overload/flood_under_many_tokens.py` is expected to fail.

## Cost

None so far.
