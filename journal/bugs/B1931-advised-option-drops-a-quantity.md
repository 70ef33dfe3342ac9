# B1931: the advised `--quantity` turns other lines' quantities into 1

- Status: mended
- Promises: P75, P173
- Tests: audits/advised_option_drops_a_quantity.py, ImportedUnitsTest

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. PIN has 40 under `erp:quantity`, and LATCH has only a stock. fae2f5a7 saves 40 and 1. After the advice, both lines have 1.

## Cause

The mend of B1783 added the option. In `QuantityProperties.of`, a chosen property switches off both the known names and the refusal, even if no component has it.

## Fix

Each unknown name must be settled by itself, with `--quantity` or `--not-quantity`. Neither turns off a known name, so a misspelt option leaves the refusal standing.
