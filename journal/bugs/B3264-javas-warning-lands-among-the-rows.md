# B3264: Java's warnings land among a command's rows

- Status: mended
- Promises: P211
- Tests: contracts/javas_warning_lands_among_the_rows.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Two PID namespaces that share `/tmp` get one with no option set. It would spoil `token create > nightly.token`.
- Fix: `-Xlog:disable -Xlog:all=warning:stderr` in the launcher.

## Fix

The launcher sends all of Java's own log to standard error.

Its case turns the trained cache off. With the case's heap, Java has no room for that cache and does not start, in 0.4.0 too.
