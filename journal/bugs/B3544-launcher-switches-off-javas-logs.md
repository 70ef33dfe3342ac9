# B3544: the launcher switches off the logs that `JAVA_TOOL_OPTIONS` asks for

- Status: mended
- Promises: P207
- Tests: forms/launcher_switches_off_javas_logs.py

## How it showed

An independent test of the fixes found it at 3115d42b, with `peerlog --version`. Nodes get the same options. It is a small regression: the case passes on 0.4.0.

## Cause

The launcher now gives `-Xlog:disable`. Java reads those two variables before the command line, so that undoes them.

## Fix

The launcher switches off only the log on standard output.
