package org.peerlog.datalog.engine.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;

/**
 * How a node leaves notes of its copies' versions with other nodes, and gets them back. It has the
 * header of a {@link Message}, but belongs to no query, and no engine sees it.
 */
public sealed interface WitnessFrame {
  int FIRST_WIRE_VERSION = 18;
  int FIRST_WITH_CARRIED_NOTES = 19;
  int FIRST_WITH_ORDERS = 20;
  int DEPOSIT = 50;
  int RETURN = 51;
  int READ_BY = 52;
  int DEPOSIT_ALL = 53;
  int DEPOSIT_ORDER = 54;
  int RETURN_ORDERS = 55;
  int MOST_NOTES = 0xFFFF;
  int MOST_COPIES = 3;

  /**
   * A place in a peer's log that is on two disks.
   *
   * @param mac only the node that noted it can make or check this
   */
  record Note(Text peer, long version, long epoch, long placedAtMillis, long mac) {
    public ByteWriter writeTo(ByteWriter out) {
      return out.putBytes(peer.utf8())
          .putLong(version)
          .putLong(epoch)
          .putLong(placedAtMillis)
          .putLong(mac);
    }

    public static Note read(ByteReader in) {
      return new Note(
          new Text(in.getBytes()), in.getLong(), in.getLong(), in.getLong(), in.getLong());
    }
  }

  /** The receiver is to keep this, in place of the sender's last note of that peer. */
  record Deposit(Note note) implements WitnessFrame {}

  /** The same for several copies of one peer, by the node that sealed each. */
  record DepositAll(Map<Integer, Note> bySealer) implements WitnessFrame {}

  /** All that the sender keeps for the receiver. It is sent on each new connection. */
  record Return(List<Note> notes) implements WitnessFrame {}

  /**
   * The sender's last order to forget, which is kept beside its note. It has a note's form: the
   * version is the first that is kept, and the epoch is the order's own code.
   */
  record DepositOrder(Note order) implements WitnessFrame {}

  /** The receiver's own orders. If there are any, this goes just before the {@link Return}. */
  record ReturnOrders(List<Note> orders) implements WitnessFrame {}

  /** A copy that was read asks another to leave a note with that node too. */
  record ReadBy(Text peer, int node) implements WitnessFrame {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter(128).putRaw(new byte[LoadNote.END], 0, LoadNote.END);
    switch (this) {
      case Deposit(Note note) -> note.writeTo(out.putByte(DEPOSIT));
      case DepositAll(Map<Integer, Note> notes) -> {
        out.putByte(DEPOSIT_ALL).putVarint(notes.size());
        notes.forEach((sealer, note) -> note.writeTo(out.putVarint(sealer)));
      }
      case Return(List<Note> notes) -> writeAll(notes, out.putByte(RETURN));
      case DepositOrder(Note order) -> order.writeTo(out.putByte(DEPOSIT_ORDER));
      case ReturnOrders(List<Note> orders) -> writeAll(orders, out.putByte(RETURN_ORDERS));
      case ReadBy(Text peer, int node) ->
          out.putByte(READ_BY).putBytes(peer.utf8()).putVarint(node);
    }
    return out.toArray();
  }

  private static void writeAll(List<Note> notes, ByteWriter out) {
    out.putVarint(notes.size());
    notes.forEach(note -> note.writeTo(out));
  }

  /** Null for any other frame. A malformed one is left to be counted and dropped with those. */
  static @Nullable WitnessFrame decode(byte[] frame) {
    int kind = LoadNote.isIn(frame) ? frame[LoadNote.END] : 0;
    if (kind < DEPOSIT || kind > RETURN_ORDERS) {
      return null;
    }
    try {
      return decode(kind, new ByteReader(frame, LoadNote.END + 1, frame.length));
    } catch (MalformedException _) {
      return null;
    }
  }

  private static WitnessFrame decode(int kind, ByteReader in) {
    return switch (kind) {
      case DEPOSIT -> new Deposit(Note.read(in));
      case DEPOSIT_ALL -> new DepositAll(readBySealer(in));
      case DEPOSIT_ORDER -> new DepositOrder(Note.read(in));
      case RETURN -> new Return(readAll(in));
      case RETURN_ORDERS -> new ReturnOrders(readAll(in));
      default -> new ReadBy(new Text(in.getBytes()), in.getInt(Codec.MAX_NODE));
    };
  }

  private static Map<Integer, Note> readBySealer(ByteReader in) {
    Map<Integer, Note> bySealer = new HashMap<>();
    for (int left = in.getInt(MOST_COPIES); left > 0; left--) {
      bySealer.put(in.getInt(Codec.MAX_NODE), Note.read(in));
    }
    return bySealer;
  }

  private static List<Note> readAll(ByteReader in) {
    List<Note> notes = new ArrayList<>();
    for (int left = in.getInt(MOST_NOTES); left > 0; left--) {
      notes.add(Note.read(in));
    }
    return notes;
  }
}
