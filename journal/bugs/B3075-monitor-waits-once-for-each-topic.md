# B3075: with a member down, the monitor waits four deadlines, and one more for each topic

- Status: mended
- Promises: P188
- Tests: clients/monitor_waits_once_for_each_topic.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** Restrict five topics, and stop both copies of one supplier. The digest comes after nine deadlines, which is 27 minutes by default.
- **Cause:** `Monitor.ask` gives each later question the whole deadline, though the portfolio has found that member unreachable.

## Fix

Once the portfolio has found a member unreachable, the later questions share one deadline, and each gets twice the time of the portfolio's own walk besides. One that then lacks time at a member in reach is asked again with the whole deadline. They are not asked together, since each takes a walk's memory at the node.
