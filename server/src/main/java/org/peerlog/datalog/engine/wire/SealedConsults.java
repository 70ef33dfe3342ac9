package org.peerlog.datalog.engine.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * The calls that a walk's subgoals make to third peers, and their answers, as they ride in visits
 * and replies. The origin carries them from the caller's node to the callee's and back, and can
 * neither read nor alter them.
 *
 * <pre>
 * an ask    = caller, row of a call...
 * an answer = caller, (row of a call, 0 if it is declined | 1, row of its answers)...
 * </pre>
 */
public final class SealedConsults {
  public static final int FIRST_WIRE_VERSION = 20;

  /** The origin passes on nothing longer. */
  public static final int MOST_BYTES = 256 << 10;

  /** A subgoal that needs more calls to other peers, one after another, is left to the tables. */
  public static final int MOST_IN_A_ROW = 4;

  private SealedConsults() {}

  /**
   * @param node that has sealed it
   */
  public record Sealed(int node, byte[] bytes) {}

  /**
   * @param asks for this node's peers to answer
   * @param answers to the asks of this node's peers, for the visit's calls
   */
  public record InVisit(List<Sealed> asks, List<Sealed> answers) {
    public static final InVisit NONE = new InVisit(List.of(), List.of());

    boolean isEmpty() {
      return asks.isEmpty() && answers.isEmpty();
    }

    public long memoryBytes() {
      return bytesOf(asks) + bytesOf(answers);
    }

    void writeTo(ByteWriter out) {
      for (List<Sealed> list : List.of(asks, answers)) {
        out.putVarint(list.size());
        list.forEach(each -> out.putVarint(each.node).putBytes(each.bytes));
      }
    }

    static InVisit readFrom(ByteReader in) {
      return new InVisit(readSealed(in), readSealed(in));
    }
  }

  /**
   * @param peer the callee
   * @param places of the reply's entries that have no answers without it
   */
  public record Ask(int peer, IntList places, byte[] sealed) {}

  /**
   * @param answers one for each of the visit's asks. It is empty if none of the calls is answered.
   */
  public record InReply(List<Ask> asks, List<byte[]> answers) {
    public static final InReply NONE = new InReply(List.of(), List.of());

    boolean isEmpty() {
      return asks.isEmpty() && answers.isEmpty();
    }

    void writeTo(ByteWriter out) {
      out.putVarint(asks.size());
      for (Ask ask : asks) {
        out.putVarint(ask.peer).putVarint(ask.places.size());
        ask.places.forEach(out::putVarint);
        out.putBytes(ask.sealed);
      }
      out.putVarint(answers.size());
      answers.forEach(out::putBytes);
    }

    static InReply readFrom(ByteReader in) {
      return new InReply(
          Fields.list(in, () -> new Ask(in.getInt(), readPlaces(in), in.getBytes())),
          Fields.list(in, in::getBytes));
    }
  }

  /** Binds a seal to one attempt, and keeps an ask from passing for an answer or a batch. */
  public static long context(long attempt, boolean isAnswer) {
    return Digests.of(new ByteWriter(Long.BYTES + 1).putLong(attempt).putByte(isAnswer ? 1 : 0));
  }

  private static long bytesOf(List<Sealed> list) {
    long bytes = 0;
    for (Sealed each : list) {
      bytes += Message.ENTRY_BYTES + each.bytes.length;
    }
    return bytes;
  }

  private static List<Sealed> readSealed(ByteReader in) {
    return Fields.list(in, () -> new Sealed(in.getInt(), in.getBytes()));
  }

  private static IntList readPlaces(ByteReader in) {
    int count = in.getCount();
    var places = new IntArrayList(count);
    for (int i = 0; i < count; i++) {
      places.add(in.getInt());
    }
    return places;
  }
}
