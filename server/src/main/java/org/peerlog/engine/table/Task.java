package org.peerlog.engine.table;

import org.peerlog.engine.evaluation.Workspace;

/** One entry of an {@link Agenda}. */
abstract class Task {
  /** The deepest level whose tables it may add to. */
  final int level;

  Task(int level) {
    this.level = level;
  }

  /** Says which expansion it will want, if any. */
  void expect(Workspace workspace) {}

  abstract void run();
}
