package org.peerlog.datalog.engine.path;

import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/** One subgoal at one peer, spelled out. Only that peer and its callers ever see it. */
public record Call(int peer, Goal goal, Row binding) {
  private static final int MOST_BINDING_BYTES = 256;

  /** Whether it could be a link. A long binding would make links too large to bound by number. */
  boolean isEligible() {
    return binding.length() <= MOST_BINDING_BYTES && goal.evidence() == Evidence.NONE;
  }

  /** Other calls may share it. */
  long fingerprint(long seed) {
    return binding.hash(seed + peer)
        + 31L * goal.relation().hashCode()
        + goal.adornment().hashCode();
  }

  ByteWriter writeTo(ByteWriter out) {
    goal.writeTo(out.putVarint(peer));
    return out.putRow(binding);
  }

  static Call readFrom(ByteReader in) {
    int peer = in.getInt();
    Goal goal = Goal.readFrom(in);
    if (goal.evidence() != Evidence.NONE) {
      throw new MalformedException("a call that can't be on a path");
    }
    return new Call(peer, goal, readBinding(in, goal.adornment().given()));
  }

  static Row readBinding(ByteReader in, int width) {
    Row binding = in.getRow(new Row());
    if (binding.length() > MOST_BINDING_BYTES) {
      throw new MalformedException("a binding that is too long for a path");
    }
    binding.checkWidth(width);
    return binding.copy();
  }
}
