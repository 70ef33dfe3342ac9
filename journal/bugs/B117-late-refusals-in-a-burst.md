# B117: refusals come long after their deadlines, and the load simulation could not see it

Status: open

## How it showed

In a simulated burst that can't fit, 49 replies came over a second after their deadline, the last after 14.6 s. The simulation has no HTTP timer, so this is evidence about `AdmissionQueue` alone. This breaks P35 of [the promises](../../docs/promise-list.md).

## Cause

`LoadedAudit` throws when a reply is late, but a refusal ends inside a future, which swallows the error. Why the refusals are late has not been traced.

## Fix

None has been made. The next thing to try: trace that, and then move the check from `LoadedAudit` to `LoadedCluster.finish`, so that it holds in every scenario.

## Test

`LoadTest.andEveryRefusalToo` checks the time of every reply of that burst, and is marked `@KnownBug`. Seed 111 of the flood with new names had 12 late refusals too, which no test checks.
