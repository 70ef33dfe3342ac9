# B1236: at a node of 0.2.0, the clients take `expiring` for clean

- Status: mended
- Promises: P147, P213
- Tests: clients/expiring_passes_at_an_earlier_node.py

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs clients that are upgraded before their nodes.

A certificate ends in 5 days. Python's `passed` is true. The command prints the row and only "Complete", where that of 0.2.0 says "FINDINGS". The control passes.

## Cause

Such a node's verdict has no `expiring`, and both clients read that as 0.

## Fix

Where the verdict has no count, the command and Python count the rows that are no findings. In Java, `Verdict.expiring` is then null.
