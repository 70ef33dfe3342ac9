# B3522: the monitor resolves what was in a lost bill, when its part or its product changes hands

- Status: mended
- Promises: P377, P112
- Tests: RandomNightsTest

## How it showed

Seeds 85 and 87 of `RandomNightsTest` found it. In one, a part whose bill was already lost went to a broker. In the other, a product was taken apart in the night that a bill was lost.

## Fix

A number keeps its loss at any maker, and a new loss counts for each product that has just gone. See [the design](../monitor-one-comparison.md).
