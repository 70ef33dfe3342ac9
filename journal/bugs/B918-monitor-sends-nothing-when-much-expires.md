# B918: the monitor dies with no digest when a supplier's site certificate is about to end

- Status: mended
- Promises: P112, P185, P186
- Tests: stress/monitor_sends_nothing_when_much_expires.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs an unusual setting.

1,200 products share an engine of 5,000 parts. The monitor has 512 MiB of heap, the default on a machine of 1 GiB. Once the site certificate is within 30 days of its end, every run exits with 1 for lack of memory, and sends nothing, not even `failed`. Shown in 3 of 3 runs; the control passes.

## Cause

`PortfolioRow.products` makes a new string for each part and product, and `StateFolder.save` builds the state as one string: about ten times the answer. `MemoryAlarm` then halts. Share names and equal lists, and stream the state.

## Fix

`PortfolioRow` had come to share equal lists, which let the first run pass. But the state was still written as one string, and read as a tree with a new string for each name.
It is now streamed both ways, and each name is kept once. The case runs the monitor twice, so that it also reads the state. The file still lists each product for each part, and reading it takes some bytes for each.
