package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;

/**
 * Shares reads between <i>twins</i>: two nodes that hold the same peers, and the only copies of
 * them. Each query draws whether to go round the busier, by the time that each has lately had to
 * spare. Origins draw apart, so they do not swing together. See journal/twins.md.
 *
 * <p>Invariant: only the busier of two twins is avoided, and only while the other is well. A node
 * that lies can only move reads between the copies of its own peers.
 */
final class TwinLoads {
  static final int NO_TWIN = -1;

  /** A long walk may leave a node that is so busy, for a twin that is less busy than the next. */
  private static final double WORTH_LEAVING = 0.8;

  private static final double WORTH_JOINING = 0.6;

  /** Below this, a node keeps the queries that parity gives it. */
  private static final double BUSY = 0.4;

  /** A twin that is so busy takes no more. */
  private static final double FULL = 0.95;

  /** Queries then book with the nodes that they usually need, and must mostly go to those. */
  private static final double FULL_IN_OVERLOAD = 0.7;

  /** So that a full node is still heard from. */
  private static final double LEAST_SPARE = 0.03;

  /** A twin that has not been heard from is taken to be nearly as busy. */
  private static final double GUESS = 0.9;

  /** A reply weighs as much as the time since the last, and the time that it tells of, in this. */
  private static final double MEAN_MILLIS = 2000;

  private static final double TOLD_MILLIS = 200;

  /** A load fades unless it is heard again, so a node that is not used is tried in the end. */
  private static final double FADING_MILLIS = 180_000;

  /** A node that is back has yet to compile its code, so it counts as busy, and then ever less. */
  private static final double COLD_LOAD = 0.9;

  private static final long WARMING_MILLIS = 60_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private Int2ObjectMap<Twin> twins = new Int2ObjectOpenHashMap<>(0);
  private @Nullable Directory placedBy;

  private static final class Twin {
    int other;
    double load;
    long heardAt = NEVER;
    long warmAt = NEVER;

    double fadedLoad(long now) {
      return load * StrictMath.exp((heardAt - now) / FADING_MILLIS);
    }

    double loadAt(long now) {
      return Math.max(fadedLoad(now), COLD_LOAD * (warmAt - now) / WARMING_MILLIS);
    }
  }

  /** What a node has said in a reply. */
  void heard(int node, int busyPercent, long now) {
    if (twins.get(node) instanceof Twin twin && now > twin.heardAt) {
      double weight = Math.min(1, (now - twin.heardAt + TOLD_MILLIS) / MEAN_MILLIS);
      twin.load = (1 - weight) * twin.fadedLoad(now) + weight * busyPercent / 100;
      twin.heardAt = now;
      Twin other = twins.get(twin.other);
      if (other.heardAt == NEVER && twin.load >= BUSY) {
        other.load = GUESS * twin.load;
        other.heardAt = now - (long) MEAN_MILLIS;
      }
    }
  }

  void cameBack(int node, Directory directory, long now) {
    follow(directory);
    if (twins.get(node) instanceof Twin twin) {
      twin.warmAt = now + WARMING_MILLIS;
    }
  }

  boolean isTwin(int node, Directory directory) {
    follow(directory);
    return twins.containsKey(node);
  }

  int twinOf(int node, Directory directory) {
    follow(directory);
    return twins.get(node) instanceof Twin twin ? twin.other : NO_TWIN;
  }

  /** It is {@link #NO_TWIN} too unless that node is nearly full. */
  int twinOfFull(int node, Directory directory, long now) {
    follow(directory);
    return twins.get(node) instanceof Twin twin && twin.fadedLoad(now) >= WORTH_LEAVING
        ? twin.other
        : NO_TWIN;
  }

  boolean hasTimeToSpare(int node, long now) {
    return twins.get(node) instanceof Twin twin && twin.loadAt(now) < WORTH_JOINING;
  }

  /**
   * The nodes that this query should go round. All its attempts draw alike.
   *
   * @param isTroubled whether a node is no relief, whatever its load
   */
  IntArrayList avoided(
      long query, boolean isOverload, Directory directory, IntPredicate isTroubled, long now) {
    follow(directory);
    double full = isOverload ? FULL_IN_OVERLOAD : FULL;
    var avoided = new IntArrayList(0);
    for (Int2ObjectMap.Entry<Twin> each : twins.int2ObjectEntrySet()) {
      Twin twin = each.getValue();
      if ((twin.load >= BUSY || now < twin.warmAt)
          && draw(query, each.getIntKey())
              < shareToMove(twin.loadAt(now), full - twins.get(twin.other).loadAt(now))
          && !isTroubled.test(twin.other)) {
        avoided.add(each.getIntKey());
      }
    }
    return avoided;
  }

  /**
   * Of the queries that parity gives a node, which are half of all. Twins then get their reads in
   * proportion to the squares of what they can spare.
   */
  private static double shareToMove(double load, double othersSpare) {
    double own = Math.max(LEAST_SPARE, FULL - load);
    double others = Math.max(0, othersSpare);
    return load < BUSY ? 0 : (others * others - own * own) / (others * others + own * own);
  }

  /** From 0 to 1. */
  private static double draw(long query, int node) {
    return (HashCommon.murmurHash3(query + node) >>> 11) * 0x1p-53;
  }

  @SuppressWarnings("ReferenceEquality") // It only saves work.
  private void follow(Directory directory) {
    if (directory == placedBy) {
      return;
    }
    placedBy = directory;
    Int2IntMap partners = new Int2IntOpenHashMap();
    for (Peer peer : directory.peers()) {
      for (int node : peer.nodes()) {
        int other = peer.hasThreeCopies() ? NO_TWIN : peer.othersThan(node).getFirst();
        partners.put(node, partners.getOrDefault(node, other) == other ? other : NO_TWIN);
      }
    }
    Int2ObjectMap<Twin> known = twins;
    twins = new Int2ObjectOpenHashMap<>(0);
    for (int node : partners.keySet()) {
      if (partners.getOrDefault(partners.get(node), NO_TWIN) == node) {
        Twin twin = known.getOrDefault(node, new Twin());
        twin.other = partners.get(node);
        twins.put(node, twin);
      }
    }
  }
}
