# B3356: the console's Back loses a draft

- Status: open
- Promises: P215
- Tests: none
- Kind: operations
- Symptom: The console's Back loses a draft.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Ask a written query, type another without asking, ask a recall, and press Back.
- Expected: The draft, as console.md says.
- Got: The old query.
