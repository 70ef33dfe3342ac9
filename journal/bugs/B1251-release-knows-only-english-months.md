# B1251: the packaged release knows only English months

- Status: mended
- Promises: P160, P203
- Tests: files/damaged_names_of_other_locales.py

## How it showed

CI runs the cases on the packaged release. There [B678](B678-damaged-names-of-other-locales.md)'s case still showed its false pass, though it passed on a full JDK.

## Cause

The months' names come from the JDK, and the release's own Java lacked `jdk.localedata`.

## Fix

`tools/package` includes that module.
