# B3327: `screen` tells an auditor the topics of a list that is closed to it

- Status: mended
- Promises: P78, P249
- Tests: TraceEdgesTest, access/screen_tells_the_topics_of_a_closed_list.py

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme takes `restricts` out of its exports. An auditor's `screen` gives `denied` for a topic that is in `restricted`, and 400 for any other. So it can confirm guesses at the topics.
- **Cause:** `TraceForm.check` reads the stored table before the query runs, with no regard to exports, and outside the disclosure log.
- **Fix:** skip that check unless the asker may read `restricts`.

## How it was mended

`TraceForm.check` reads the list only for an asker who may read `restricts`.
