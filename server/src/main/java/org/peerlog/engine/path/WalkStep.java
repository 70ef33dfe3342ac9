package org.peerlog.engine.path;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.engine.wire.Terms;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Date;
import org.peerlog.value.MalformedException;

/** What one walker tells another. None is acknowledged, and any may be lost. */
sealed interface WalkStep {
  int VISIT = 0;
  int MAPPING_VISIT = 1;
  int NAMED = 2;
  int EDGE = 3;
  int KEEP = 4;
  int COPY = 5;

  /**
   * To the callee's primary: a tail call, with no return address.
   *
   * @param depth how many calls between peers lie behind it
   * @param walk the id of its walk or mapping
   * @param mapped null until the walk has gone deep
   */
  record Visit(int caller, Call call, Date today, int depth, long walk, @Nullable Mapped mapped)
      implements WalkStep {}

  /**
   * @param mapper the node that gathers the edges
   * @param callerId the id of the subgoal that made the call
   */
  record Mapped(int mapper, long callerId) {}

  /** To the caller's primary, from the callee's: the id of what it called. */
  record Named(SubgoalId caller, Call call, long id) implements WalkStep {}

  /** To the mapper. */
  record Edge(long walk, SubgoalId caller, SubgoalId callee) implements WalkStep {}

  /** From the mapper: this is a link. With nothing beyond, it keeps any path that it has. */
  record Keep(SubgoalId link, List<SubgoalId> beyond) implements WalkStep {}

  /** From a primary to its replica. */
  record Copy(Link link) implements WalkStep {}

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Visit(int caller, Call call, Date today, int depth, long walk, Mapped mapped) -> {
        call.writeTo(out.putByte(mapped == null ? VISIT : MAPPING_VISIT).putVarint(caller));
        out.putValue(today).putVarint(depth).putLong(walk);
        if (mapped != null) {
          out.putVarint(mapped.mapper).putLong(mapped.callerId);
        }
      }
      case Named(SubgoalId caller, Call call, long id) ->
          call.writeTo(caller.writeTo(out.putByte(NAMED))).putLong(id);
      case Edge(long walk, SubgoalId caller, SubgoalId callee) ->
          callee.writeTo(caller.writeTo(out.putByte(EDGE).putLong(walk)));
      case Keep(SubgoalId link, List<SubgoalId> beyond) ->
          SubgoalId.writeAll(beyond, link.writeTo(out.putByte(KEEP)));
      case Copy(Link link) -> link.writeTo(out.putByte(COPY));
    }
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
              kind == VISIT ? null : new Mapped(in.getInt(Codec.MAX_NODE), in.getLong()));
      case NAMED -> new Named(SubgoalId.readFrom(in), Call.readFrom(in), in.getLong());
      case EDGE -> new Edge(in.getLong(), SubgoalId.readFrom(in), SubgoalId.readFrom(in));
      case KEEP -> new Keep(SubgoalId.readFrom(in), SubgoalId.readAll(in));
      case COPY -> new Copy(Link.readFrom(in));
      default -> throw new MalformedException("an unknown step of a walk");
    };
  }
}
