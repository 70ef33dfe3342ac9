package org.peerlog.datalog.engine.origin;

import org.peerlog.datalog.engine.collection.SpillingRowSet;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.Row;

/**
 * A few {@link WalkEntry}s that have been read and checked, so that they can be numbered together.
 */
final class EntryGroup {
  static final int SIZE = SpillingRowSet.GROUP;

  // An entry's fields. All but the first two are places in its bytes.
  private static final int FLAGS = 0;
  private static final int PEER = 1;
  private static final int SUBGOAL = 2;
  private static final int BINDING = 3;
  private static final int BINDING_END = 4;
  private static final int ANSWERS = 5;
  private static final int ANSWERS_END = 6;
  private static final int FIELDS = 7;

  /** Of the subgoals; see {@link WalkSubgoals#number}. */
  final int[] numbers = new int[SIZE];

  private final int[] fields = new int[SIZE * FIELDS];
  private byte[] bytes = Row.EMPTY.bytes();
  private int size;

  /** Replaces the entries by the cursor's next. Returns false if it has none left. */
  boolean read(WalkEntry cursor) {
    int count = 0;
    for (; count < SIZE && cursor.next(); count++) {
      int at = count * FIELDS;
      fields[at + FLAGS] = cursor.flags();
      fields[at + PEER] = cursor.peer();
      fields[at + SUBGOAL] = cursor.subgoal().from();
      fields[at + BINDING] = cursor.binding().from();
      fields[at + BINDING_END] = cursor.binding().to();
      fields[at + ANSWERS] = cursor.answers().from();
      fields[at + ANSWERS_END] = cursor.answers().to();
    }
    size = count;
    bytes = (count == 0 ? Row.EMPTY : cursor.binding()).bytes();
    return count > 0;
  }

  void clear() {
    size = 0;
  }

  /** Adds a call of a record. All of a group's must lie in the same bytes. */
  void addCall(int peer, Row subgoal, Row binding) {
    int at = size++ * FIELDS;
    fields[at + FLAGS] = WalkSubgoals.BOTH;
    fields[at + PEER] = peer;
    fields[at + SUBGOAL] = subgoal.from();
    fields[at + BINDING] = binding.from();
    fields[at + BINDING_END] = binding.to();
    bytes = subgoal.bytes();
  }

  int size() {
    return size;
  }

  int flags(int entry) {
    return fields[entry * FIELDS + FLAGS];
  }

  int peer(int entry) {
    return fields[entry * FIELDS + PEER];
  }

  Row subgoal(int entry, Row view) {
    return part(entry, SUBGOAL, BINDING_END, view);
  }

  Row binding(int entry, Row view) {
    return part(entry, BINDING, BINDING_END, view);
  }

  /** For an entry that is {@link WalkEntry#ANSWERED}. */
  Row answers(int entry, Row view) {
    return part(entry, ANSWERS, ANSWERS_END, view);
  }

  private Row part(int entry, int from, int to, Row view) {
    return view.wrap(bytes, fields[entry * FIELDS + from], fields[entry * FIELDS + to]);
  }
}
