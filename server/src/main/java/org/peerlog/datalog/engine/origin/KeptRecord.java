package org.peerlog.datalog.engine.origin;

import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.RecordToken;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * One attempt's copy of a record that an earlier query was given.
 *
 * <p>Invariant: its bytes never change, so those that are used are those whose token was confirmed,
 * whatever has become of the store since.
 */
final class KeptRecord {
  static final int UNNEEDED = -1;

  private static final int OBJECT_BYTES = 96;

  enum State {
    /** It is to go with the next visit to its node, in case it is needed. */
    GUESSED,

    /** Its subgoal is due, and it will go in place of that call. */
    DUE,

    SENT,
    CONFIRMED,

    /** Its giver has another now, or could not tell. */
    REFUSED
  }

  final long key;
  final int peer;

  /** Its binding, and then the record. */
  private final byte[] bytes;

  private final int bindingLength;

  State state = State.GUESSED;

  /** Of the visit that it was sent with. */
  int visit;

  /** Its subgoal's, once the walk needs it and has taken both its parts. */
  int number = UNNEEDED;

  /**
   * @param bytes with room for the binding before the record
   */
  KeptRecord(long key, int peer, Row binding, byte[] bytes) {
    this.key = key;
    this.peer = peer;
    this.bytes = bytes;
    bindingLength = binding.length();
    System.arraycopy(binding.bytes(), binding.from(), bytes, 0, bindingLength);
  }

  Row binding() {
    return new Row(bytes, 0, bindingLength);
  }

  /** Keys may collide, and a record that is confirmed for one subgoal says nothing of another. */
  boolean isOf(int otherPeer, Row otherBinding) {
    return peer == otherPeer && binding().equals(otherBinding);
  }

  RecordToken token() {
    return RecordToken.of(binding(), record());
  }

  /** As the next of a run of {@link RecordEntry}s. */
  void writeEntry(ByteWriter out) {
    RecordEntry.begin(out, RecordEntry.CALLED | RecordEntry.ANSWERED, 0).putRow(record());
  }

  int memoryBytes() {
    return OBJECT_BYTES + bytes.length;
  }

  private Row record() {
    return new Row(bytes, bindingLength, bytes.length);
  }
}
