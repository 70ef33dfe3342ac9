package org.peerlog.store;

import org.peerlog.language.ast.Index;
import org.peerlog.value.Value;

/**
 * Hints of lookups to come. A cached fact is three or four waits for main memory away, one after
 * another; waited for together, thirty lookups cost little more than a few. Changes no result. Used
 * by one thread.
 */
public interface Lookahead {
  Lookahead NONE =
      new Lookahead() {
        @Override
        public void expect(Snapshot snapshot, Index index, Value lead) {}

        @Override
        public void fetch() {}
      };

  /**
   * @param lead the value of the index's first column
   */
  void expect(Snapshot snapshot, Index index, Value lead);

  /** Draws what has been expected into the processor's cache. */
  void fetch();
}
