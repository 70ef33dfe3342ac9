package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** One binding of a call to another peer, as bytes that can be compared. A reused view. */
public final class RemoteCall {
  private final Row goal = new Row();
  private final Row binding = new Row();
  private int peer;
  private int answerWidth;

  static Row encode(Goal goal, int peer, Value[] binding) {
    var out = new ByteWriter(64).putVarint(peer).putVarint(goal.answerWidth());
    out.putRow(binding);
    goal.writeTo(out);
    return out.asRow();
  }

  public RemoteCall wrap(Row encoded) {
    ByteReader in = encoded.reader();
    peer = in.getInt();
    answerWidth = in.getInt();
    in.getRow(binding);
    goal.wrap(encoded.bytes(), in.position(), encoded.to());
    return this;
  }

  /** As {@link Goal#writeTo} writes it. */
  public Row goal() {
    return goal;
  }

  public int answerWidth() {
    return answerWidth;
  }

  public int peer() {
    return peer;
  }

  public Row binding() {
    return binding;
  }
}
