# B3228: an unmarked ID token is taken for an access token

- Status: open
- Promises: P82
- Tests: none
- Kind: security
- Symptom: An unmarked ID token is taken for an access token.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: An ID token with none of the claims that mark it is taken for an access token.
- Admitted in: B2201.
- Cause, and a fix: No fix in general. Offer a setting that demands `typ: at+jwt`. Small.
