package org.peerlog.datalog.transport;

/**
 * Runs computing work on the threads that own the sockets. A frame can then be read, evaluated and
 * answered by one thread. Waking a second thread would cost as much as evaluating a small frame.
 *
 * <p>A job may compute for long, or block. The sockets are then served by another thread, so that
 * the node still answers pings.
 */
public interface Jobs {
  /** Enough for a rule's evaluation, which takes a stack frame or so for each literal. */
  long STACK_BYTES = 32L << 20;

  /** The job has its first turn when it is first woken, and none once the links are closed. */
  Waker add(String name, Job job);

  /** Work that is done in turns: one at a time, though not always on the same thread. */
  interface Job {
    /**
     * Works for no more than a few milliseconds, if it can. It must not throw.
     *
     * @return the {@link System#nanoTime} at which it wants its next turn, even if it is not woken
     */
    long runTurn();
  }

  /** Gives a job a turn that begins after the call. Any thread may call. */
  interface Waker {
    void wake();

    /** For how long, in all, the thread that serves this job's sockets has had nothing to do. */
    long sleptNanos();
  }
}
