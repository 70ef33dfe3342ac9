# B3235: `storm` fails, and so the long run does

- Status: open
- Promises: P49, P50
- Tests: none
- Kind: overload
- Symptom: `storm` fails, and so the long run does.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: `storm` fails, so the long run does, and that "must pass before a release". 332 of 2,959 admitted queries missed. In three runs, some query ended with `deadline` for load.
- Admitted in: journal/gate.md.
- Cause, and a fix: Admission forecasts cost at each origin by itself. The changelog dates 0.4.0 all the same.
