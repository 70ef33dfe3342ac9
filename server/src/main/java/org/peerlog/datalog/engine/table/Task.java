package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.evaluation.Workspace;

/** One entry of an {@link Agenda}. */
interface Task {
  /** The deepest level whose tables it may add to. */
  int level();

  /** Of the peer that it is done for. */
  Agenda.Share share();

  /** Says which expansion it will want, if any. */
  default void expect(Workspace workspace) {}

  void run();
}
