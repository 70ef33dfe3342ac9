package org.peerlog.datalog.engine.wire;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * What an origin and a busy node say about places that a {@link LoadNote} has no room for. It has
 * the header of a {@link Message}, but belongs to no query, and no engine sees it.
 */
public sealed interface BookingFrame {
  int ASK = 40;
  int REPLY = 41;
  int MOST_ENTRIES = 0xFFFF;

  /**
   * One query wants a place.
   *
   * @param number by which the reply names it
   * @param patienceMillis how long the decision may take
   */
  record Wish(long number, long millisLeft, long patienceMillis) {}

  /** Its note has a claim, which counts these wishes too. */
  record Ask(List<Wish> wishes) implements BookingFrame {
    public byte[] encode() {
      ByteWriter out = header(ASK).putVarint(wishes.size());
      for (Wish wish : wishes) {
        out.putVarint(wish.number)
            .putVarint(Math.max(0, wish.millisLeft))
            .putVarint(Math.max(0, wish.patienceMillis));
      }
      return out.toArray();
    }
  }

  /**
   * @param pauseMillis for about how long to ask nothing more, if any is refused
   */
  record Reply(List<Long> granted, List<Long> refused, long pauseMillis) implements BookingFrame {
    public byte[] encode() {
      ByteWriter out = header(REPLY);
      for (List<Long> numbers : List.of(granted, refused)) {
        out.putVarint(numbers.size());
        numbers.forEach(out::putVarint);
      }
      return out.putVarint(pauseMillis).toArray();
    }
  }

  /**
   * For a frame that {@linkplain LoadNote#isIn has a note}. Null if it is of another kind.
   *
   * @throws org.peerlog.datalog.value.MalformedException if it is of this kind, and malformed
   */
  static @Nullable BookingFrame decode(byte[] frame) {
    int kind = frame[LoadNote.END];
    if (kind != ASK && kind != REPLY) {
      return null;
    }
    var in = new ByteReader(frame, LoadNote.END + 1, frame.length);
    if (kind == REPLY) {
      return new Reply(numbers(in), numbers(in), in.getInt());
    }
    List<Wish> wishes = new ArrayList<>();
    for (int left = in.getInt(MOST_ENTRIES); left > 0; left--) {
      wishes.add(new Wish(in.getVarint(), in.getInt(), in.getInt()));
    }
    return new Ask(wishes);
  }

  private static ByteWriter header(int kind) {
    return new ByteWriter(64).putRaw(new byte[LoadNote.END], 0, LoadNote.END).putByte(kind);
  }

  private static List<Long> numbers(ByteReader in) {
    List<Long> numbers = new ArrayList<>();
    for (int left = in.getInt(MOST_ENTRIES); left > 0; left--) {
      numbers.add(in.getVarint());
    }
    return numbers;
  }
}
