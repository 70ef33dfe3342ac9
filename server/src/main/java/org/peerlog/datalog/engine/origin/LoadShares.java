package org.peerlog.datalog.engine.origin;

import static org.peerlog.datalog.engine.wire.Pulling.FEW_NODES;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;

/**
 * Shares reads between a busy node and its <i>partners</i>, which hold the other copies of its
 * peers. Each query draws whether to go round it, by the time that each has lately had to spare.
 * Origins draw apart, so they do not swing together. See journal/twins.md.
 *
 * <p>Invariant: a node is avoided only if it is busier than each of its partners, so never together
 * with one of them. A node that lies can only move reads between the copies of its own peers.
 */
final class LoadShares {
  /** <i>Twins</i> have no other partners, so one stands in for the other at no cost. */
  private static final double BUSY_TWIN = 0.4;

  /** Any other node has several to stand in for it, and each costs the query its own frames. */
  private static final double BUSY_OTHER = 0.6;

  private static final double WORTH_OF_SEVERAL = 0.5;

  /** So that two nodes which are both full keep their usual shares. */
  private static final double LEAST_SPARE = 0.02;

  /** A reply weighs as much as the time since the last, and the time that it tells of, in this. */
  private static final double MEAN_MILLIS = 2000;

  private static final double TOLD_MILLIS = 200;

  /** Most origins hear from a node only once in seconds, so one reply must count for much. */
  private static final double MOST_WEIGHT = 0.9;

  /** A load fades unless it is heard again, so a node that is avoided is tried in the end. */
  private static final double FADING_MILLIS = 180_000;

  /** A node that is back has yet to compile its code, so it counts as busy, and then ever less. */
  private static final double COLD_LOAD = 0.9;

  private static final long WARMING_MILLIS = 60_000;

  private final Int2ObjectMap<Node> nodes = new Int2ObjectOpenHashMap<>();
  private @Nullable Directory placedBy;

  private static final class Node {
    final int id;
    final Set<Node> partners = new LinkedHashSet<>(0);

    /** A replica of three must ask another copy before it answers, so it relieves nobody. */
    boolean isPrimaryOfThree;

    boolean isTwin;
    double load;
    long heardAt = Long.MIN_VALUE / 2;
    long warmAt = Long.MIN_VALUE / 2;

    Node(int id) {
      this.id = id;
    }

    double fadedLoad(long now) {
      return load * StrictMath.exp((heardAt - now) / FADING_MILLIS);
    }

    double loadAt(long now) {
      return Math.max(fadedLoad(now), COLD_LOAD * (warmAt - now) / WARMING_MILLIS);
    }

    /** Squared, or a slow node would have to be nearly full before its share was small enough. */
    double spareAt(long now) {
      double spare = 1 + LEAST_SPARE - loadAt(now);
      return spare * spare;
    }
  }

  /** What a node has said in a reply. Nothing is kept of one that holds no peer. */
  void heard(int id, int busyPercent, long now) {
    if (nodes.get(id) instanceof Node node && now > node.heardAt) {
      double weight = Math.min(MOST_WEIGHT, (now - node.heardAt + TOLD_MILLIS) / MEAN_MILLIS);
      node.load = (1 - weight) * node.fadedLoad(now) + weight * busyPercent / 100;
      node.heardAt = now;
    }
  }

  /** For a node of the directory. */
  void cameBack(int id, long now) {
    nodeOf(id).warmAt = now + WARMING_MILLIS;
  }

  /**
   * The nodes that this query should go round. All its attempts draw alike.
   *
   * @param isTroubled whether a node is no relief, whatever its load
   */
  IntArrayList avoided(long query, Directory directory, IntPredicate isTroubled, long now) {
    follow(directory);
    // Among a few nodes a query calls on all, and they often share one machine.
    double busyOther = directory.nodes().size() > FEW_NODES ? BUSY_OTHER : Double.MAX_VALUE;
    var avoided = new IntArrayList(0);
    for (Node node : nodes.values()) {
      double busy = node.isTwin ? BUSY_TWIN : busyOther;
      if ((node.load >= busy || now < node.warmAt)
          && node.loadAt(now) >= busy
          && !node.isPrimaryOfThree
          && draw(query, node.id) < shareToMove(node, isTroubled, now)) {
        avoided.add(node.id);
      }
    }
    return avoided;
  }

  /**
   * Of the queries that parity gives it, which are half of all. Twins then get their reads in
   * proportion to what each has to spare.
   */
  private static double shareToMove(Node node, IntPredicate isTroubled, long now) {
    double theirs =
        node.partners.stream()
            .mapToDouble(partner -> isTroubled.test(partner.id) ? 0 : partner.spareAt(now))
            .min()
            .orElse(0);
    theirs *= node.isTwin ? 1 : WORTH_OF_SEVERAL;
    double own = node.spareAt(now);
    return (theirs - own) / (theirs + own);
  }

  private Node nodeOf(int id) {
    return nodes.computeIfAbsent(id, Node::new);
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
    for (Node node : nodes.values()) {
      node.partners.clear();
      node.isPrimaryOfThree = false;
    }
    for (Peer peer : directory.peers()) {
      for (int id : peer.nodes()) {
        Node node = nodeOf(id);
        peer.othersThan(id).forEach(other -> node.partners.add(nodeOf(other)));
        node.isPrimaryOfThree |= peer.hasThreeCopies() && id == peer.primary();
      }
    }
    nodes.values().removeIf(node -> node.partners.isEmpty());
    for (Node node : nodes.values()) {
      node.isTwin =
          node.partners.size() == 1 && node.partners.iterator().next().partners.size() == 1;
    }
  }
}
