# B3357: the console's history loses written queries

- Status: mended
- Promises: P215
- Tests: clients/console_history_keeps_written_queries.py

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Ask a recall and two written queries. Reload, go Back twice and Forward twice.
- Expected: Each question in turn.
- Got: The written ones are lost, and their entries become the recall's.

## Fix

A history entry carries the sign-in's own random mark, which outlasts a reload. The set of asked queries, which did not, has gone.
