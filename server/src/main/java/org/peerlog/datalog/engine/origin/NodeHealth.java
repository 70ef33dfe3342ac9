package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;

/**
 * What this node has learnt of the others, so that new queries don't pay to learn it again. A
 * <i>suspected</i> node is avoided where there is a choice. A node is <i>down</i>, and not used at
 * all, if its link is lost or the suspicion has lasted.
 */
public final class NodeHealth {
  /** How long a node is avoided after a fault that no event will say is over. */
  private static final long SHUN_MILLIS = 2000;

  /** So a peer with two silent copies is known in about a second, however patient links are. */
  static final long LASTING_MILLIS = 750;

  private final IntSet lost = new IntLinkedOpenHashSet();
  private final Int2LongMap suspectedAt = new Int2LongLinkedOpenHashMap();
  private final Int2LongMap shunnedUntil = new Int2LongLinkedOpenHashMap();

  private final TwinLoads twins = new TwinLoads();
  private final BackloggedNodes backlogged = new BackloggedNodes();

  /** What a reply or a report has said of its sender. */
  public void heardLoad(int node, int busyPercent, long now) {
    twins.heard(node, busyPercent, now);
  }

  /** What any frame has said of its sender. */
  public void heardBacklog(int node, int millis, Directory directory, long now) {
    if (!twins.isTwin(node, directory)) {
      backlogged.heard(node, millis, directory, now);
    }
  }

  public void lost(int node) {
    lost.add(node);
    suspectedAt.remove(node);
  }

  public void restored(int node, Directory directory, long now) {
    if (lost.remove(node)) {
      twins.cameBack(node, directory, now);
    }
  }

  public void suspected(int node, long now) {
    suspectedAt.putIfAbsent(node, now);
  }

  public void cleared(int node) {
    suspectedAt.remove(node);
  }

  public boolean isSilent(int node) {
    return isLost(node) || suspectedAt.containsKey(node);
  }

  public boolean isLost(int node) {
    return lost.contains(node);
  }

  boolean isDown(int node, long now) {
    return isLost(node) || suspectedMillis(node, now) >= LASTING_MILLIS;
  }

  boolean isDown(Peer peer, long now) {
    return isDown(peer.primary(), now)
        && isDown(peer.replica(), now)
        && (!peer.hasThreeCopies() || isDown(peer.secondReplica(), now));
  }

  boolean suspectsAnyOf(IntSet nodes) {
    return !suspectedAt.isEmpty() && suspectedAt.keySet().intStream().anyMatch(nodes::contains);
  }

  /** Negative if it is not suspected. */
  long suspectedMillis(int node, long now) {
    return suspectedAt.containsKey(node) ? now - suspectedAt.get(node) : -1;
  }

  IntSet down(long now) {
    IntSet down = new IntOpenHashSet(lost);
    suspectedAt.keySet().intStream().filter(node -> isDown(node, now)).forEach(down::add);
    return down;
  }

  IntSet suspects() {
    return new IntOpenHashSet(suspectedAt.keySet());
  }

  void shun(int node, long now) {
    shunnedUntil.put(node, now + SHUN_MILLIS);
  }

  /** Those that have given trouble of late. */
  private IntSet troubled(long now) {
    shunnedUntil.values().removeIf(until -> until <= now);
    return new IntOpenHashSet(shunnedUntil.keySet());
  }

  /** See {@link TwinLoads#twinOfFull}. */
  int twinOfFull(int node, Directory directory, long now) {
    return twins.twinOfFull(node, directory, now);
  }

  /** Whether that twin is well, and has lately said that it could take much more work. */
  boolean hasTimeToSpare(int node, long now) {
    return twins.hasTimeToSpare(node, now) && !isSilent(node) && !troubled(now).contains(node);
  }

  /** Those too that a long walk has left, while they have a twin that is well. */
  IntSet shunned(IntSet left, Directory directory, long now) {
    IntSet shunned = troubled(now);
    for (int node : left) {
      int twin = twins.twinOf(node, directory);
      if (twin != TwinLoads.NO_TWIN && !shunned.contains(twin)) {
        shunned.add(node);
      }
    }
    return shunned;
  }

  /** Those too that are busy, and that this query is to go round. */
  IntSet shunned(long query, boolean isOverload, Directory directory, long now) {
    IntSet shunned = troubled(now);
    backlogged.addAvoided(shunned, directory.nodes().size(), now);
    shunned.addAll(
        twins.avoided(
            query, isOverload, directory, node -> shunned.contains(node) || isSilent(node), now));
    return shunned;
  }
}
