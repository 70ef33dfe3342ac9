# B62: a damaged JVM cache crashes every start

- Status: mended
- Promises: P38
- Tests: LauncherIT

## How it showed

With one page of the cache zeroed, every start ended with SIGSEGV.

## Cause

The launcher renamed the file into place without a sync, and Java used it unchecked.

## Fix

The file is synced first, and Java checks its checksums (`-XX:+VerifySharedSpaces`) and ignores a damaged one. Such a file stays until it is deleted,
or Peerlog or Java is upgraded.

## Test

`LauncherIT.aNodeTrainsACacheThatIsUsedOnlyWithTheSameJars` now zeroes five pages, and failed there without the fix. The case passes.

## Cost

Each start with a cache reads all of it. The review measured 0.2 to 0.4 s.

## Attempts to break it

A reviewer who did not write the fix reran the case, which passes. No other damage was tried.
