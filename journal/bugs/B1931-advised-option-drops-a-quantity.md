# B1931: the advised `--quantity` turns other lines' quantities into 1

- Status: open
- Promises: P75, P173
- Tests: audits/advised_option_drops_a_quantity.py
- Kind: answer
- Symptom: An import that is refused for `erp:warehouse:quantity` advises `--quantity cdx:device:quantity`. With that, or with a misspelt property, a line with `erp:quantity` gets 1, and nothing says so.
- Workaround: Name the property that has the lines' quantities.

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. PIN has 40 under `erp:quantity`, and LATCH has only a stock. fae2f5a7 saves 40 and 1. After the advice, both lines have 1.

## Cause

The mend of B1783 added the option. In `QuantityProperties.of`, a chosen property switches off both the known names and the refusal, even if no component has it.
