package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.peerlog.directory.Peer;

/** What this node has learnt of the others, so that new queries don't pay to learn it again. */
public final class Health {
  /** How long a node is avoided after trouble that no event will say is over. */
  private static final long SHUN_MILLIS = 2000;

  private final IntSet down = new IntLinkedOpenHashSet();
  private final Int2LongMap shunnedUntil = new Int2LongLinkedOpenHashMap();

  public void lost(int node) {
    down.add(node);
  }

  public void restored(int node) {
    down.remove(node);
  }

  boolean isDown(int node) {
    return down.contains(node);
  }

  boolean isDown(Peer peer) {
    return isDown(peer.primary()) && isDown(peer.replica());
  }

  IntSet down() {
    return new IntOpenHashSet(down);
  }

  void shun(int node, long now) {
    shunnedUntil.put(node, now + SHUN_MILLIS);
  }

  IntSet shunned(long now) {
    shunnedUntil.values().removeIf(until -> until <= now);
    return new IntOpenHashSet(shunnedUntil.keySet());
  }
}
