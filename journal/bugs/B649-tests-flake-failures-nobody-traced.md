# B649: tests that flake, and failures that nobody traced

- Status: open
- Promises: P33, P49, P54
- Tests: none
- Kind: tests
- Symptom: `AbuseIT` and `WideFaultsIT` can fail on a starved machine, and one run of the promise check's `replace` blamed a reachable peer. None was traced.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`AbuseIT` can fail on a starved machine (B310). `WideFaultsIT` failed twice before any fault (journal/gate.md). Some tests may fail at midnight. B108 and B112 are marked mended, though each file says "Open again". On d2eccc7f, `replace` blamed a reachable peer three times, and `hostile` gave no verdict.

## Cause

None was traced. Fix: repeat seeds 949007 and 949008, fix `today` in tests, and file what remains.

## What was mended

- B108 and B112 are mended. Their files told of a relapse before booking, as if it were the present. One later failure is now B1113.
- Two cases read the date twice, and so could fail across midnight. They read it once. That was found by reading, and no run has crossed midnight since.
- `hostile` gave no verdict because it was stopped, for want of cores: see [that check](../last-promise-check.md).
- Nine classes with fixed dates or recorded files, 112 tests in all, pass with the clock 1,500 days ahead. The tests that start real nodes were not tried so.

## Traced, and not mended

One run of the promise check's `crash`, with seed 5201 on a busy machine, failed with `P7 unvouched`. A proof had run out of time beside restarted nodes, which is B110.
The judge calls that P7 if any version in `as_of` is unacknowledged, and two were. That of the peer which the reply blamed had been acknowledged 0.7 s before the deadline. The judge is unchanged, so this can happen again.
