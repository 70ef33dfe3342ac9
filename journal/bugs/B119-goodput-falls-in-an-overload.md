# B119: at ten times overload, goodput once fell to 48% of the capacity

Status: open

## How it showed

That was one run of the promise check's `overload` scenario, which demands half. This breaks P52 of [the promises](../../docs/promise-list.md).

## Cause

It has not been traced. Each refusal costs CPU, which the admitted queries then lack.

## Fix

None has been made. The next thing to try: make a refusal cheaper, as for B107.
Two later runs of that seed, on six cores, completed about three quarters of the capacity at 10×. One was before admission [failed closed](../admission.md#failing-closed), and one after. That does not show that the bug is gone.

## Test

`acceptance/cases/run.py B119` runs `promises/goodput_falls_in_an_overload.py`, which CI expects to fail. It runs that scenario. The bug was seen only once, so a pass proves little.
