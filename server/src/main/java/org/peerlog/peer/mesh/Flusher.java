package org.peerlog.peer.mesh;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.peer.mesh.socket.IoThread;
import org.peerlog.peer.process.Failures;

/** The links of one thread that have work. However many there are, a flush costs one task. */
final class Flusher {
  private final IoThread thread;
  private final Runnable drain = this::drain;
  private List<Link> waiting = new ArrayList<>();
  private List<Link> spare = new ArrayList<>();

  /** Set from the outset, so that nothing is dialled before {@link #start}. */
  private boolean scheduled = true;

  Flusher(IoThread thread) {
    this.thread = thread;
  }

  IoThread thread() {
    return thread;
  }

  void start() {
    thread.execute(drain);
  }

  synchronized void enlist(Link link) {
    waiting.add(link);
  }

  void flush() {
    synchronized (this) {
      if (scheduled || waiting.isEmpty()) {
        return;
      }
      scheduled = true;
    }
    thread.execute(drain);
  }

  private void drain() {
    List<Link> due;
    synchronized (this) {
      due = waiting;
      waiting = spare;
      scheduled = false;
    }
    for (Link link : due) {
      Failures.guarded(link::attend).run(); // Or the rest would never be attended to again.
    }
    due.clear();
    spare = due;
  }
}
