# B814: an `include` in node.conf is ignored in silence

- Status: mended
- Promises: P100
- Tests: operations/included_settings_are_ignored.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an unusual setting.

Node.conf, which "is HOCON", has `include "site.conf"`, and that file beside it sets `http.port` and `store.retention = 3650d`. The node starts on its usual port, with no message. So it would also erase past versions after 30 days. Shown in 3 of 3 runs; the control passes.

## Cause

Configuration.java:48 parses a string, so the include is looked for on the class path, and a missing one is no error. Parse the file, and require each include, or refuse them.

## Fix

Every kind of `include` stops the start, with a message.
