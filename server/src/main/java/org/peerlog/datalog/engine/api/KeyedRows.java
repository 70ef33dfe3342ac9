package org.peerlog.datalog.engine.api;

import org.peerlog.datalog.value.Row;

/**
 * A listener's own way to take one kind of row, straight from a walk's entries. Such a row is some
 * constants, a <i>key</i> of two columns, and the rest. The key is a value and a peer's name. The
 * listener numbers the keys, and the walk uses those numbers for its subgoals.
 *
 * <p>A row comes once, either here or to {@link AnswerListener#rows}, whose terms apply to every
 * method. A key may be numbered though no row has it.
 */
public interface KeyedRows {
  int KEY_COLUMNS = 2;

  /** The constants with which those rows begin. */
  Row kind();

  /** Numbers so many well-formed keys. Numbers are small, and never change. */
  void number(Row[] keys, int count, int[] numbers);

  Row key(int number);

  /**
   * @param rest valid only during the call
   */
  void add(int key, Row rest);
}
