# B3358: the console hides a recall's statuses, and a screen's table

- Status: mended
- Promises: P215
- Tests: clients/console_exports_and_shows_what_is_on_screen.py

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Open a recall at 1,280 px; screen a topic with 150 declared values.
- Expected: The statuses and the table in sight.
- Got: The three statuses look alike, and the column is cut off. The values fill 1,200 px above the table.

## Fix

A recall's statuses stay at the table's right edge, each with its own colour or sign. The declared values scroll within six lines.
