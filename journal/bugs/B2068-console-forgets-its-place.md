# B2068: the console forgets what was typed or chosen

- Status: open
- Promises: P215
- Tests: none
- Kind: operations
- Symptom: The console loses a written query on reload, and its edits after an upload. Compare stays stale after an upload, and Portfolio forgets the chosen product.
- Workaround: Keep a long query in a file, and ask again after an upload.

It was seen on real nodes. It has no test yet, since what the console should keep across a reload is not decided: the history of a tab outlasts a sign-out.
