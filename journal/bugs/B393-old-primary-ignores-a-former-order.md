# B393: a primary on an old disk ignores a former replica's order to forget

- Status: mended
- Promises: P109
- Tests: ThreeCopiesTest, TransferTest

## How it showed

`ThreeCopiesSimulation`, at seed 6411. An order reached the primary and one replica. That replica was dropped, the primary's disk went back, and the versions could be read again.

## Cause

A primary that has written believes an order only with its own code, and an answer in a roll call did not carry that. A checkpoint also wiped the receiver's order, of which it may have had the only other copy.

## Fix

The answer carries the code, and a store keeps its order through a checkpoint.
