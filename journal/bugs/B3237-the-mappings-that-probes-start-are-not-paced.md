# B3237: the mappings that probes start are not paced

- Status: mended
- Promises: P237, P52
- Tests: ProbesTest, ServingTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. On a cold cluster, two to three times as many audits were refused with probes as without. A dense graph took 100 MB of paths, for no gain.

## Cause

`Mapper` had no budget, and kept a full path for every part of a dense graph. `Prober` took a third of a worker until that was 60% busy.

## Fix

`Pace` gives the two a tenth of a worker at any node that serves queries. A dense graph keeps one path in 16, though it is still visited. See [the design](../probes-yield.md).

## Test

`ProbesTest.besideQueriesLearningTakesATenthOfEachNodeAndStillFindsEveryLoop`, `besideQueriesTheProbesOfWritesGoTogether` and `aDenseGraphKeepsFewPaths` each failed with their part of the fix taken out. The cold cluster was not run again.

## Cost

Nodes that serve queries learn loops four to seven times as slowly.
