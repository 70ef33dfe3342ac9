# B96: `why` gives 400 for a row of a complete answer

Status: open

## How it showed

It did so for 2 of 181,000 random requests, and does every time in the case. This breaks P30 of [the promises](../../docs/promise-list.md).

## Cause

`Query` binds the row first, so a rule calls a peer that the query never named. That failure holds back an aggregate which the proof needs.

## Fix

None has been made. The next thing to try: in a proof, take a call to a non-member for a dead end when it lies under no negation.

## Test

`acceptance/cases/run.py B96` runs `language/no_proof_for_a_true_row.py`, which CI expects to fail.
