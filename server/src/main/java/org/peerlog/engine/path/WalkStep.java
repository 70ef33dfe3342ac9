package org.peerlog.engine.path;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.engine.wire.Terms;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Date;
import org.peerlog.value.MalformedException;

/** What one walker tells another. Any step may be lost. */
sealed interface WalkStep {
  int VISIT = 0;
  int BEYOND = 1;
  int COPY = 2;
  int MAPPING_VISIT = 3;

  /**
   * To the callee's primary: a tail call, with no return address.
   *
   * @param depth how many calls between peers lie behind it
   * @param walk the id of its walk or mapping
   * @param callerId in a mapping, the id of the subgoal that made the call and awaits a reply
   */
  record Visit(int caller, Call call, Date today, int depth, long walk, @Nullable Long callerId)
      implements WalkStep {
    /** The depth of a query's request for a mapping. */
    static final int MAP_AT_ONCE = Integer.MAX_VALUE;

    Visit next(Call callee, @Nullable Long ownId) {
      return new Visit(call.peer(), callee, today, depth + 1, walk, ownId);
    }
  }

  /**
   * The reply to a mapping's visit, which is repeated whenever there is more to say.
   *
   * @param path the callee and then the links beyond it that are news, or nothing if it is no link
   */
  record Beyond(long callerId, Call call, List<SubgoalId> path) implements WalkStep {}

  /** From a primary to its replica. */
  record Copy(Link link) implements WalkStep {}

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Visit(int caller, Call call, Date today, int depth, long walk, Long callerId) -> {
        call.writeTo(out.putByte(callerId == null ? VISIT : MAPPING_VISIT).putVarint(caller));
        out.putValue(today).putVarint(depth).putLong(walk);
        if (callerId != null) {
          out.putLong(callerId);
        }
      }
      case Beyond(long callerId, Call call, List<SubgoalId> path) ->
          SubgoalId.writeAll(path, call.writeTo(out.putByte(BEYOND).putLong(callerId)));
      case Copy(Link link) -> link.writeTo(out.putByte(COPY));
    }
  }

  static boolean beginsWithWalk(byte[] steps) {
    return steps.length == 0 || steps[0] == VISIT;
  }

  static WalkStep readFrom(ByteReader in) {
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
      case BEYOND -> new Beyond(in.getLong(), Call.readFrom(in), SubgoalId.readAll(in));
      case COPY -> new Copy(Link.readFrom(in));
      default -> throw new MalformedException("an unknown step of a walk");
    };
  }
}
