# B845: `peerlog audit` exits with 0, and audits nothing, if a part's number starts with `-h`

- Status: mended
- Promises: P108, P96
- Tests: clients/audit_passes_a_part_that_starts_with_h.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an unusual setting.

`peerlog audit DOOR -hinge`, where DOOR has a finding, prints the help and exits with 0. With `-latch` it exits with 2. command-line.md says that it "exits with 0 only for a pass". Shown in 3 of 3 runs; the control passes.

## Cause

Main.java:95 and 151. picocli reads `-hinge` as a cluster that begins with `-h`, and checks nothing once help is wanted. Every command inherits that option. Call `setPosixClusteredShortOptionsAllowed(false)`.

## Fix

Short options are not read in clusters, so `-hinge` is an unknown option.
