# B898: an answer goes on after its export is withdrawn

- Status: open
- Promises: P110
- Tests: access/answer_outlasts_its_export.py
- Kind: security
- Symptom: An answer goes on after its export is withdrawn.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

An auditor reads its own peer's 200,000 prices slowly. After about 7,000, the owner withdraws the export, with 200. The auditor reads slowly for 4 s more, then gets all the rest, and `complete`. Revoking its token does stop that answer. Shown in 3 of 3 runs; the control passes.

## Cause

Only a working site checks exports (Site.java:249). Rows that wait in AnswerStream.java:336 are sent for as long as the client reads. Fix: end such a stream with `denied` once the asked peer narrows a relation that it read.
