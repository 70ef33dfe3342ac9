# B815: a start that a bad setting stops has already raised the store's format

- Status: mended
- Promises: P100
- Tests: operations/failed_start_locks_0_1_0_out.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

The first start on 0.1.0's folder fails, since `console.certificate` names no file. 0.1.0 can then no longer open the store. With another bad setting, it can. Shown in 3 of 3 runs; the control passes.

## Cause

The console's files were read, and the clients' port bound, after the stores had been opened.

## Fix

A start checks the console's files and the clients' ports before it opens a store. A store's format is raised only once it has opened. `restore` refuses a folder of an earlier format without opening it.
