package org.peerlog.peer.replication;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/**
 * A dismissed machine's answer to the roll call of each of its peers. It has no link on which it
 * could be asked, so it says this whenever it says that it has stopped.
 */
public final class Farewell {
  /** From a machine that has not finished reading its stores. */
  public static final Farewell UNKNOWN = new Farewell(0, null);

  private static final int MOST_PEERS = 4096;

  private final long process;
  private final @Nullable Map<String, RollAnswer> byPeer;

  private Farewell(long process, @Nullable Map<String, RollAnswer> byPeer) {
    this.process = process;
    this.byPeer = byPeer;
  }

  /**
   * @param byPeer for each store that the machine has
   */
  public static Farewell of(long process, Map<String, RollAnswer> byPeer) {
    return byPeer.size() > MOST_PEERS ? UNKNOWN : new Farewell(process, new TreeMap<>(byPeer));
  }

  /**
   * @param anyProcess random, and stands in for that of a machine which has not said
   */
  public RollAnswer answerFor(String peer, long anyProcess) {
    return byPeer == null
        ? RollAnswer.ofUnreadStore(anyProcess)
        : byPeer.getOrDefault(peer, RollAnswer.ofNoStore(process));
  }

  public byte[] encode() {
    var out = new ByteWriter(256);
    if (byPeer != null) {
      out.putLong(process).putVarint(byPeer.size());
      byPeer.forEach((peer, answer) -> ReplicationFrame.put(out.putString(peer), answer));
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
    long process = in.getLong();
    var byPeer = new TreeMap<String, RollAnswer>();
    for (int left = in.getInt(MOST_PEERS); left > 0; left--) {
      byPeer.put(in.getString(), ReplicationFrame.answer(in));
    }
    return new Farewell(process, byPeer);
  }
}
