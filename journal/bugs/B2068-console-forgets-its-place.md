# B2068: the console forgets what was typed or chosen

- Status: mended
- Promises: P215
- Tests: clients/console_keeps_what_was_typed.py

The console lost a written query on reload, and its edits after an upload. Compare stayed stale after an upload, and Portfolio forgot the chosen product.

## Fix

The query and the product are kept with the session, which ends at a sign-out, as the tab's history does not. After an upload, Ask and Compare ask again, and leave the editor alone.
