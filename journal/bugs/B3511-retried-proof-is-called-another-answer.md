# B3511: a proof that is worked out again after a fault can be taken for a changed answer

- Status: open
- Promises: P30, P34
- Tests: none
- Kind: operations
- Symptom: If a fault interrupts `why` for a row that has several proofs, it can fail with "some member answered differently when it was asked again".
- Workaround: Ask again.

## How it showed

In the simulation only: `tools/simulate 1 1500 --proofs` fails the seeds 579, 989 and 1376 at f7bfdc7f. It has not been tried on real nodes, so it has no case.

## Cause

This is from reading the code. `QueryCoordinator.settle` wants the last attempt to have found every row that was sent. A row has its proof in it, and which of several proofs is found first depends on the order of messages.

## A fix, not tried

Compare such rows without their proofs.
