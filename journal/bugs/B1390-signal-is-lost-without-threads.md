# B1390: a signal is lost in the first second in which no thread can be started

- Status: open
- Promises: P44
- Tests: transport/signal_is_lost_without_threads.py
- Kind: operations
- Symptom: A SIGTERM is lost if it comes in the first second in which the node can start no thread.
- Workaround: Send it again. A service manager sends SIGKILL in the end, which loses nothing.

## How it showed

It was part of B641, and is admitted in B60. The case makes `pthread_create` fail, and sends SIGTERM at once. The node still runs 23 s later.

## Cause

The JVM starts a thread for each signal, and drops the signal if it gets none. `StopSignals` notices a shortage only once a second.
Java has no way to take a signal on a running thread, so a fix needs a native handler. That was not tried.

`SA_RESETHAND` on the JVM's own handler would leave a trace of the signal, which a running thread could poll. It was rejected by argument: a second SIGTERM, such as one to the process group, would then end a healthy node in the middle of its stop.
