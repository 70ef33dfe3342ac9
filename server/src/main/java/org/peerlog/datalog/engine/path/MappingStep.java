package org.peerlog.datalog.engine.path;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/** What one mapper tells another. Any step may be lost. */
sealed interface MappingStep {
  int VISIT = 0;
  int BEYOND = 1;
  int COPY = 2;
  int MAPPING_VISIT = 3;

  /** Release 0.3.0 drops such a frame in silence, so it may be sent before a link is open. */
  int PROBE = 4;

  /**
   * To the callee's primary: a tail call, with no return address.
   *
   * @param depth how many calls between peers lie behind it
   * @param mapping its id
   * @param callerId that of the subgoal which made the call and awaits a reply, or null in a
   *     query's request that a mapping begin here
   */
  record Visit(int caller, Call call, Date today, int depth, long mapping, @Nullable Long callerId)
      implements MappingStep {
    Visit next(Call callee, long ownId) {
      return new Visit(call.peer(), callee, today, depth + 1, mapping, ownId);
    }
  }

  /**
   * The reply to a mapping's visit, which is repeated whenever there is more to say.
   *
   * @param height the most calls between peers that are known to follow it, up to a limit
   * @param key null if the callee is no link
   * @param path the links beyond it that are news
   */
  record Beyond(long callerId, Call call, int height, @Nullable LinkKey key, List<SubgoalId> path)
      implements MappingStep {}

  /** From a primary to its replica. */
  record Copy(Link link) implements MappingStep {}

  /**
   * To the callee's primary: a tail call of the goal that is probed, which gets no reply.
   *
   * @param depth how many calls between peers lie behind it
   * @param credit for how many forks it may still take
   */
  record Probe(int caller, int peer, Row binding, int depth, int credit) implements MappingStep {}

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Visit(int caller, Call call, Date today, int depth, long mapping, Long callerId) -> {
        call.writeTo(out.putByte(callerId == null ? VISIT : MAPPING_VISIT).putVarint(caller));
        out.putValue(today).putVarint(depth).putLong(mapping);
        if (callerId != null) {
          out.putLong(callerId);
        }
      }
      case Beyond reply -> {
        reply.call.writeTo(out.putByte(BEYOND).putLong(reply.callerId)).putVarint(reply.height);
        out.putByte(reply.key == null ? 0 : 1);
        SubgoalId.writeAll(reply.path, reply.key == null ? out : reply.key.writeTo(out));
      }
      case Copy(Link link) -> link.writeTo(out.putByte(COPY));
      case Probe(int caller, int peer, Row binding, int depth, int credit) -> {
        out.putByte(PROBE).putVarint(caller).putVarint(peer).putRow(binding);
        out.putVarint(depth).putVarint(credit);
      }
    }
  }

  /** Null at the end of a frame, or at a malformed step, from which the rest is dropped. */
  static @Nullable MappingStep next(ByteReader in) {
    try {
      return in.remaining() > 0 ? readFrom(in) : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  static MappingStep readFrom(ByteReader in) {
    int kind = in.getByte();
    return switch (kind) {
      case VISIT, MAPPING_VISIT ->
          new Visit(
              in.getInt(),
              Call.readFrom(in),
              Terms.readDate(in),
              in.getInt(),
              in.getLong(),
              kind == VISIT ? null : in.getLong());
      case BEYOND ->
          new Beyond(
              in.getLong(),
              Call.readFrom(in),
              in.getInt(),
              in.getInt(1) == 0 ? null : LinkKey.readFrom(in),
              SubgoalId.readAll(in));
      case COPY -> new Copy(Link.readFrom(in));
      case PROBE ->
          new Probe(in.getInt(), in.getInt(), Call.readBinding(in, 1), in.getInt(), in.getInt());
      default -> throw new MalformedException("an unknown step of a mapping");
    };
  }
}
