# B2232: a load advises ignoring a waiver's `product` and `reasons`

- Status: mended
- Promises: P155, P157
- Tests: RulesUpgradeTest

## How it showed

A peer still had the standard rules of 0.3.0, and loaded waivers with the new columns. The refusal gave `waiver.ignore = ["product", "reasons"]` as the line to paste. With those ignored, each waiver would count in every product.

## Cause

To those rules, the two columns are as unknown as any other.

## Fix

The refusal says to run `peerlog rules upgrade`, and has no line to paste.
