# B112: one token's flood gets another member refused

Status: open

## How it showed

22% to 57% of the other member's queries were refused, in about two floods of five. The fuzzer got 10 of 18,000 refused, and some of its own replies were up to 4 s late. This breaks P35, P54 of [the promises](../../docs/promise-list.md).

## Cause

By reading, `Pace` nearly always finds that a query with a deadline of 1 s can't fit, so the whole node is called overloaded. It then refuses by one count of running queries, which the flood fills.

## Fix

None has been made. The next thing to try: bound what each token has admitted.

## Test

`acceptance/cases/run.py B112` runs `overload/flood_of_another_token.py`, which CI expects to fail. It depends on chance, so it tries up to seven floods.
