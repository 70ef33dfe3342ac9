package org.peerlog.store;

import org.peerlog.language.Program;
import org.peerlog.language.ast.Index;
import org.peerlog.value.Value;

/**
 * One peer's rules and facts at one version. Versions are logical, so a snapshot is cheap to take
 * (every query takes one at every peer that it reaches), holds no resources, and means the same at
 * both copies. Used by one thread at a time.
 */
public interface Snapshot {
  /** The most rows in one page. */
  int PAGE_ROWS = 1024;

  long version();

  /** The rules at this version. */
  Program program();

  /** The newest rules, whose exports apply whatever the version. */
  Program currentProgram();

  /**
   * The facts whose first {@code key.length} columns, in the index's order, equal {@code key}. A
   * key of the wrong type matches nothing.
   *
   * @param index one of {@link #program}'s
   * @param key the caller may reuse it once this returns
   * @throws UnreadableException rather than ever give a wrong or short page
   */
  Page read(Index index, Value[] key);
}
