# B649: tests that flake, and failures that nobody traced

- Status: open
- Promises: P33, P49, P54
- Tests: none
- Kind: tests
- Symptom: Tests that flake, and failures that nobody traced.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`AbuseIT` can fail on a starved machine (B310). `WideFaultsIT` failed twice before any fault (journal/gate.md). Some tests may fail at midnight. B108 and B112 are marked mended, though each file says "Open again". On d2eccc7f, `replace` blamed a reachable peer three times, and `hostile` gave no verdict.

## Cause

None was traced. Fix: repeat seeds 949007 and 949008, fix `today` in tests, and file what remains.
