# B140: training could pass a container's limit on memory

- Status: mended
- Promises: P38
- Tests: LauncherIT

## How it showed

A review found it by reading. Training peaked at 885 MB, and where a whole control group is killed for memory it would take the node with it. That was not reproduced. This breaks P38.

## Cause

The launcher looked only at the machine's free memory.

## Fix

It also looks at each of its control groups, of either version, and at their parents. A node trains by itself only if every one has 1.2 GB left.

## Test

`LauncherIT.trainingKnowsWhatEachControlGroupOfTheNodeHasLeft` reads made-up groups. No real limit was tried.

## Cost

A node in a small container no longer trains by itself.

## Attempts to break it

A reviewer who did not write the fix read it and found nothing, but ran no attack of their own.
