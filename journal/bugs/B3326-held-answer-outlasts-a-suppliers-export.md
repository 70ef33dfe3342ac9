# B3326: an answer that is held up outlasts a supplier's export

- Status: open
- Promises: P110
- Tests: access/held_answer_outlasts_a_suppliers_export.py
- Kind: security
- Symptom: An answer that is held up outlasts a supplier's export.

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** a recall waits for a supplier that is paused. forge withdraws `source` and `component`, with 200. Five seconds later the client is first sent forge's notice, and the verdict is `complete`. A deadline may be a day.
  Kept tables widen this. With a pause of 0.25 s, a part of forge's that is reached only after the withdrawal was still given, since it had been confirmed as a guess. The same query with `fresh` was `denied` (4 of 4 runs).
- **Cause:** only a node with work checks exports (`LocalPeers.confirmExports`). `ReadRight` checks only those of the asked peer, and a new attempt keeps what the origin has.
- **Fix:** let a node that has answered an open query tell its origin of a withdrawal. Or say in SECURITY.md and language.md that rows which have reached the origin are still delivered.
