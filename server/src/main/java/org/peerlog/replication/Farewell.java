package org.peerlog.replication;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * How far a dismissed machine had come with each of its peers. It has no link on which it could be
 * asked, so it says this whenever it says that it has stopped.
 */
public final class Farewell {
  /** From a machine that has not finished reading its stores. */
  public static final Farewell UNKNOWN = new Farewell(null, 0, Map.of());

  private static final int MOST_PEERS = 4096;

  /** A peer that has had writes, and whose store is gone, is listed with no mark. */
  private final @Nullable Map<String, Reach> byPeer;

  private final long process;

  /** By peer, for each store that the machine has. */
  private final Map<String, RollAnswer> answers;

  private Farewell(
      @Nullable Map<String, Reach> byPeer, long process, Map<String, RollAnswer> answers) {
    this.byPeer = byPeer;
    this.process = process;
    this.answers = answers;
  }

  /**
   * @param byPeer each peer that has had a write on this machine
   */
  public static Farewell of(
      Map<String, Reach> byPeer, long process, Map<String, RollAnswer> answers) {
    return Math.max(byPeer.size(), answers.size()) > MOST_PEERS
        ? UNKNOWN
        : new Farewell(new TreeMap<>(byPeer), process, new TreeMap<>(answers));
  }

  /**
   * @param anyProcess random, and stands in for that of a machine which has not said
   */
  public RollAnswer answerFor(String peer, long anyProcess) {
    return byPeer == null
        ? RollAnswer.ofUnreadStore(anyProcess)
        : answers.getOrDefault(peer, RollAnswer.ofNoStore(process));
  }

  /** Null if the machine can't say. */
  public @Nullable Reach reachOf(String peer) {
    if (byPeer == null) {
      return null;
    }
    Reach reach = byPeer.get(peer);
    if (reach == null) {
      return Reach.NONE;
    }
    return reach.isEmpty() ? null : reach;
  }

  public byte[] encode() {
    var out = new ByteWriter(256);
    if (byPeer != null) {
      out.putVarint(byPeer.size());
      byPeer.forEach((peer, reach) -> ReplicationFrame.put(out.putString(peer), reach));
      out.putLong(process).putVarint(answers.size());
      answers.forEach((peer, answer) -> ReplicationFrame.put(out.putString(peer), answer));
    }
    return out.toArray();
  }

  /**
   * @throws MalformedException if the bytes are anything else
   */
  public static Farewell decode(byte[] bytes) {
    if (bytes.length == 0) {
      return UNKNOWN;
    }
    var in = new ByteReader(bytes);
    var byPeer = new TreeMap<String, Reach>();
    for (int left = in.getInt(MOST_PEERS); left > 0; left--) {
      byPeer.put(in.getString(), ReplicationFrame.reach(in));
    }
    long process = in.getLong();
    var answers = new TreeMap<String, RollAnswer>();
    for (int left = in.getInt(MOST_PEERS); left > 0; left--) {
      answers.put(in.getString(), ReplicationFrame.answer(in));
    }
    return new Farewell(byPeer, process, answers);
  }
}
