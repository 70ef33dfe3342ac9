package org.peerlog.datalog.engine.api;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.value.Row;

/**
 * A listener's own way to take one kind of row, straight from a walk's records. Such a row is some
 * constants, a <i>key</i> of two columns, and the rest. The key is a value and a peer's name.
 *
 * <p>A row comes once, either here or to {@link AnswerListener#rows}, whose terms apply to every
 * method.
 */
public interface KeyedRows {
  int KEY_COLUMNS = 2;

  /** The constants with which those rows begin. */
  Row kind();

  /**
   * Numbers the keys, with no tag. The walk adds its subgoals to it, and keeps no set of its own.
   * So a key may be there though no row has it.
   */
  RowSet keys();

  /**
   * @param rest valid only during the call
   * @param calls some keys that the rest is likely to name, in their likely order. A member chose
   *     them, so they may only spare a search.
   */
  void add(int key, Row rest, IntArrayList calls);
}
