package org.peerlog.datalog.engine.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * From the origin of a walk: subgoals of this node's peers. It has all that the node needs, and
 * gets one {@link VisitReply} or one {@link Message.Fault}. To send it again does no harm.
 *
 * @param id for the reply to repeat
 * @param terms the encoded {@link Terms}, always whole
 * @param isLong whether the walk gives way to all other queries. The node then runs only the calls
 *     that are listed, and remembers none. Otherwise it also follows calls among its own peers.
 * @param shape an encoded {@link WalkShape}
 * @param versions those that the query has of this node's peers
 * @param calls a run of {@link WalkEntry}s, with no flags but CALL and OFFER
 * @param checks of links of this node's peers
 * @param keeps whether the origin keeps records, so that it pays the node to note their tokens
 * @param held encoded {@link HeldRecords}, of this node's peers; empty if there are none
 * @param ended see {@link EndedQueries}
 * @param consults only for a node of {@link SealedConsults#FIRST_WIRE_VERSION}
 * @param lessons of {@link Heights}; null unless the reply is to have heights
 */
public record Visit(
    long query,
    long attempt,
    int id,
    byte[] terms,
    CriticalPath criticalPath,
    long millisLeft,
    boolean isLong,
    byte[] shape,
    List<Message.Version> versions,
    byte[] calls,
    List<Check> checks,
    boolean keeps,
    byte[] held,
    long[] ended,
    SealedConsults.InVisit consults,
    int @Nullable [] lessons)
    implements Message.OfVisit, Message.Opening {
  public static final int FIRST_WIRE_VERSION = 19;

  /** So many calls may go to a node that has given no {@link VisitReply#credit} yet. */
  public static final int FIRST_CREDIT = 1024;

  public static final byte[] NONE_HELD = {};

  // The bits of the flags. A part that a later version adds is to have one, and to come last.
  private static final int IS_LONG = 1;
  private static final int KEEPS = 2;
  private static final int HAS_HELD = 4;
  private static final int HAS_CONSULTS = 8;
  private static final int HAS_LESSONS = 16;

  /**
   * @param period that of the hint which named the link
   */
  public record Check(int period, SubgoalId link) {}

  void writeTo(ByteWriter out) {
    int flags = (isLong ? IS_LONG : 0) | (keeps ? KEEPS : 0) | (held.length > 0 ? HAS_HELD : 0);
    flags |= consults.isEmpty() ? 0 : HAS_CONSULTS;
    flags |= lessons == null ? 0 : HAS_LESSONS;
    out.putVarint(id).putVarint(flags).putBytes(terms);
    Fields.put(criticalPath, out).putVarint(millisLeft).putBytes(shape);
    PeerCodec.encodeVersions(versions, out);
    out.putBytes(calls).putVarint(checks.size());
    for (Check check : checks) {
      check.link.writeTo(out.putVarint(check.period));
    }
    if (held.length > 0) {
      out.putBytes(held);
    }
    EndedQueries.write(ended, out);
    if (!consults.isEmpty()) {
      consults.writeTo(out);
    }
    if (lessons != null) {
      Heights.writeLessons(lessons, out);
    }
  }

  static Visit readFrom(long query, long attempt, ByteReader in) {
    int id = in.getInt();
    int flags = in.getInt(IS_LONG | KEEPS | HAS_HELD | HAS_CONSULTS | HAS_LESSONS);
    return new Visit(
        query,
        attempt,
        id,
        in.getBytes(),
        Fields.criticalPath(in),
        in.getInt(),
        (flags & IS_LONG) != 0,
        in.getBytes(),
        PeerCodec.versions(in),
        in.getBytes(),
        Fields.list(in, () -> new Check(in.getInt(), SubgoalId.readFrom(in))),
        (flags & KEEPS) != 0,
        (flags & HAS_HELD) == 0 ? NONE_HELD : in.getBytes(),
        EndedQueries.read(in),
        (flags & HAS_CONSULTS) == 0
            ? SealedConsults.InVisit.NONE
            : SealedConsults.InVisit.readFrom(in),
        (flags & HAS_LESSONS) == 0 ? null : Heights.readLessons(in));
  }
}
