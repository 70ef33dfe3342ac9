# B3544: the launcher switches off the logs that `JAVA_TOOL_OPTIONS` asks for

- Status: open
- Promises: none
- Tests: forms/launcher_switches_off_javas_logs.py
- Kind: operations
- Symptom: A log of the collector that `JAVA_TOOL_OPTIONS` or `JDK_JAVA_OPTIONS` asks for is made, and stays empty.
- Workaround: Put `-Xlog` in `PEERLOG_JAVA_OPTS`.

## How it showed

An independent test of the fixes found it at 3115d42b, with `peerlog --version`. Nodes get the same options. It is a small regression: the case passes on 0.4.0.

## Cause

The launcher now gives `-Xlog:disable`. Java reads those two variables before the command line, so that undoes them.

## A possible fix

Switch off only standard output, with `-Xlog:all=off:stdout`.
