# B3263: a long answer never ends over HTTP/1.0 with keep-alive

- Status: open
- Promises: P35
- Tests: contracts/long_answer_never_ends_over_http_1_0.py
- Kind: crash
- Symptom: A long answer never ends over HTTP/1.0 with keep-alive.

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Cause: `JsonAnswer.begin` relies on chunks, so the reply has no length, and stays open. Fix: close it.
