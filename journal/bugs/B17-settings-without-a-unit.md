# B17: `store.retention = 365` meant milliseconds, and erased all past versions

- Status: mended
- Promises: P21, P100
- Tests: NodeFolderTest

## How it showed
The node started, and within five seconds an audit record from a minute before was `version_gone` for good. `links.backlog = 64` and
`request.memory = 512` also started a node that could not work.

## Cause
HOCON reads a bare number as milliseconds or bytes, and `config.Setting` took whatever it read.

## Fix
Every time and every size needs its unit, except for a size of `0`. `store.retention` also refuses the unit `m`, since `12m` would be twelve
minutes to HOCON and twelve months to its writer. `links.backlog`, `request.spill` and `store.memory` are at least 1 MiB, and `request.memory` 8 MiB.

## Test
Seven new rows of `NodeFolderTest.aMistakeIsPointedAt`, all of which failed without the fix. The case `operator/retention_without_a_unit_erases_history` passes.

## Cost
A `node.conf` with a bare number now stops the node at its start, and the message names the line.

## Attempts to break it

A reviewer who did not write the fix started a node with a retention of `1e3`, `"12 m"`, `6M`, `1y`, `0`, `365.0`, `5.` and `null`, and with `request.memory = 512K`. Each was refused.
