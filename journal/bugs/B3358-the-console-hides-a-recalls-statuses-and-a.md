# B3358: the console hides a recall's statuses, and a screen's table

- Status: open
- Promises: P215
- Tests: none
- Kind: operations
- Symptom: The console hides a recall's statuses, and a screen's table.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Open a recall at 1,280 px; screen a topic with 150 declared values.
- Expected: The statuses and the table in sight.
- Got: The three statuses look alike, and the column is cut off. The values fill 1,200 px above the table.
