package org.peerlog.engine.site;

import org.peerlog.engine.table.DedupSet;
import org.peerlog.store.Lookahead;

/** One entry of an {@link Agenda}, which readies several together before it runs any. */
abstract class Task {
  /** The deepest whose tables it may add to. */
  final int level;

  Task(int level) {
    this.level = level;
  }

  /**
   * If it is to be dropped should it repeat an earlier task, puts what it would have in common with
   * that one in the dedup set, and returns true.
   */
  boolean identify(DedupSet dedupSet) {
    return false;
  }

  /** Says which facts it is likely to want. */
  void announce(Lookahead lookahead) {}

  abstract void run();
}
