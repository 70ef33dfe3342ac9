# B3356: the console's Back loses a draft

- Status: mended
- Promises: P215
- Tests: clients/console_history_keeps_written_queries.py

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Ask a written query, type another without asking, ask a recall, and press Back.
- Expected: The draft, as console.md says.
- Got: The old query.

## Fix

Back asks the earlier query, and leaves the editor as it is if its text has not been asked.
