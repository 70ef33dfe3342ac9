# B3075: with a member down, the monitor waits four deadlines, and one more for each topic

- Status: open
- Promises: P188
- Tests: clients/monitor_waits_once_for_each_topic.py
- Kind: operations
- Symptom: With a member down, the monitor waits four deadlines, and one more for each topic.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Restrict five topics, and stop both copies of one supplier. The digest comes after nine deadlines, which is 27 minutes by default.
- **Cause:** `Monitor.ask` gives each later question the whole deadline, though the portfolio has found that member unreachable.
- **Fix:** after that, allow each question about what the portfolio's own work took, as the console's tree does, or ask them together.
