# B1390: a signal is lost in the first second in which no thread can be started

- Status: open
- Promises: P44
- Tests: none
- Kind: operations
- Symptom: A SIGTERM is lost if it comes in the first second in which the node can start no thread.
- Workaround: Send it again. A service manager sends SIGKILL in the end, which loses nothing.

## How it showed

It was part of B641, and is admitted in B60. It has not been shown, and has no case, since it needs a signal within a second of the shortage's start.

## Cause

The JVM starts a thread for each signal, and drops the signal if it gets none. `StopSignals` notices a shortage only once a second.
Java has no way to take a signal on a running thread, so a fix needs a native handler. That was not tried.
