# B3359: with suppliers down, the console waits a minute for settled results

- Status: open
- Promises: P215
- Tests: none
- Kind: operations
- Symptom: With suppliers down, the console waits a minute for settled results.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: With suppliers down, open the portfolio, or try a waiver's upload.
- Expected: Settled results soon.
- Got: 61 s; 31 s.
