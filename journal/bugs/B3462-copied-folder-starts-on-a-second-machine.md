# B3462: a stopped node's folder, or a cloned disk, starts on a second machine unasked

- Status: mended
- Promises: P12, P14
- Tests: LastRunTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. It is the half of [B603](B603-node-runs-twice.md) that has a fix.
Stop a node, copy its folder to another machine, and start both. Neither objects, and one that is cut off answers without the other's writes.

## Cause

`LastRun` asked the operator only if the copy was made while the node ran. And it knew a machine by `/etc/machine-id` alone, which a cloned disk keeps.

## Fix

A folder starts on another machine only once its `last-run.txt` has been deleted. A machine is another if its id differs, or if it has none of the last one's network cards (`MachineIdentity`).
Network addresses were considered, and left out: a lease or a restarted container changes them, and a healthy node would then wait for an operator.

It costs one more step in moving a stopped node's folder, or after replacing all of a machine's cards.
