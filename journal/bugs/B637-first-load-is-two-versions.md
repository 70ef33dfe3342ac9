# B637: a first load is two versions

- Status: open
- Promises: P6, P99
- Tests: caveats/first_load_is_two_versions.py
- Kind: operations
- Symptom: A first load is two versions.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

One `sync` at a new peer ends at version 2. Version 1 has the rules and no facts. Shown in 3 of 3 runs; the control passes. Admitted: tutorial.

## Cause

`Load.installRules` saves the rules as a write of their own, since a log entry holds either rules or facts (`Change`).

## Why it is open

No fix was built. These were weighed:

- **An entry with both.** It is the real fix. But 0.2.0 refuses an entry of an unknown kind, so it needs disk format 5, and must wait until every copy's upgrade is confirmed. The two writes would have to stay beside it.
  A large load also sends its rows ahead of its entry, and so before the rules that declare them.
- **The standard rules as version 0.** I2 has versions count writes, and a store of 0.2.0 that is at version 0 has no rules. One version would mean two things (P7).

A first load is judged before its rules are saved, so one that is refused changes nothing. After a crash between the two writes, the peer has the standard rules and no facts. No audit passes there, and the load can be repeated.
