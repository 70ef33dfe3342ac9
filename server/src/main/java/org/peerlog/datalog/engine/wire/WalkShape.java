package org.peerlog.datalog.engine.wire;

import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/**
 * What a pulled walk asks of each subgoal. It is the same for all queries that differ only in where
 * they begin.
 *
 * @param goal whose answers are a binding for itself, and then the name of a peer
 */
public record WalkShape(Goal goal, Continuation continuation) {
  /** Null unless a chain of tail calls to that relation could be a walk. */
  public static @Nullable WalkShape of(Goal first, Continuation continuation) {
    var shape =
        new WalkShape(
            new Goal(first.relation(), first.adornment().unfixed(), first.evidence()),
            continuation);
    return shape.fits() ? shape : null;
  }

  /**
   * Whether a tail call to this goal, whose arguments are also an answer, may go to the origin
   * unsealed. An address loses its walk with its continuation, at the first relation that not all
   * may read. So the origin could have asked for those arguments, and made the call itself.
   */
  public static boolean isOpen(ReturnAddress address, Goal goal) {
    return goal.equals(address.walk());
  }

  /** The return address of the walk's calls. */
  public ReturnAddress address(Route route, long inbox) {
    return new ReturnAddress(
        route.originNode(),
        route.originPeer(),
        inbox,
        LongList.of(),
        false,
        false,
        continuation,
        goal);
  }

  public int bindingWidth() {
    return goal.adornment().given();
  }

  public byte[] encode() {
    var out = new ByteWriter(48);
    goal.writeTo(out);
    continuation.writeTo(out);
    return out.toArray();
  }

  public static WalkShape decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    var shape = new WalkShape(Goal.readFrom(in), Continuation.readFrom(in));
    if (in.remaining() > 0 || !shape.fits()) {
      throw new MalformedException("not the shape of a walk");
    }
    return shape;
  }

  boolean fits() {
    return goal.evidence() == Evidence.NONE
        && goal.answerWidth() == bindingWidth() + 1
        && continuation.width() == goal.answerWidth()
        && continuation.peerColumn() == bindingWidth();
  }
}
