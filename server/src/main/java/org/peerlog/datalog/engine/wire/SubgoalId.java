package org.peerlog.datalog.engine.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.SecretSeed;

/** Names one of a peer's subgoals without showing its goal or its binding. The peer chooses it. */
public record SubgoalId(int peer, long id) {
  /** Members choose ids, and must not be able to choose ones that collide. */
  @Override
  public int hashCode() {
    return (int) SecretSeed.scramble(SecretSeed.scramble(id) + peer);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SubgoalId that && peer == that.peer && id == that.id;
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.putVarint(peer).putLong(id);
  }

  public static SubgoalId readFrom(ByteReader in) {
    return new SubgoalId(in.getInt(), in.getLong());
  }

  public static ByteWriter writeAll(Collection<SubgoalId> subgoals, ByteWriter out) {
    out.putVarint(subgoals.size());
    subgoals.forEach(each -> each.writeTo(out));
    return out;
  }

  public static List<SubgoalId> readAll(ByteReader in) {
    List<SubgoalId> subgoals = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      subgoals.add(readFrom(in));
    }
    return subgoals;
  }
}
