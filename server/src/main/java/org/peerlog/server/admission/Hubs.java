package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.peerlog.datalog.engine.wire.LoadNote;

/** Learns which other nodes this origin's queries need, and which of those are the busiest. */
final class Hubs {
  private static final int RECENT_QUERIES = 48;

  /** A node is often needed if a quarter of the recent queries needed it, and this many more. */
  private static final int BY_CHANCE = 4;

  private static final int KEEPERS = 2;

  /** A keeper counts only the origins that book with it, so they should not change lightly. */
  private static final double LOYALTY = 1.25;

  /** More than one member's two nodes. */
  private static final int FEWEST_VOTES = 3;

  private final Deque<IntSet> recent = new ArrayDeque<>();
  private final Int2IntOpenHashMap queriesByNode = new Int2IntOpenHashMap();

  /** One of this origin's queries has needed these nodes. */
  synchronized void needed(IntSet nodes) {
    recent.add(nodes);
    nodes.forEach(node -> queriesByNode.addTo(node, 1));
    if (recent.size() > RECENT_QUERIES) {
      recent.remove().forEach(node -> queriesByNode.addTo(node, -1));
    }
  }

  /** A node that has just started can't wait for its first queries to end. */
  synchronized void neededSoFar(IntSet nodes) {
    if (recent.size() < 2 * BY_CHANCE) {
      needed(new IntOpenHashSet(nodes));
    }
  }

  synchronized boolean isOftenNeeded(int node) {
    return queriesByNode.get(node) >= BY_CHANCE + recent.size() / 4;
  }

  /** Others speak only of nodes that they often need, so it takes evidence to doubt that. */
  synchronized boolean mayBeOftenNeeded(int node) {
    return queriesByNode.get(node) >= recent.size() / 4 - BY_CHANCE / 2;
  }

  /**
   * The nodes with which to book, the busiest first. Most origins ask too seldom to know, so they
   * follow what a fair part of the others say.
   */
  synchronized List<Integer> chooseKeepers(Collection<Neighbour> all, List<Integer> present) {
    List<Integer> known =
        all.stream()
            .filter(each -> isOftenNeeded(each.node))
            .sorted(Comparator.comparingDouble(each -> -weight(each, present)))
            .limit(KEEPERS)
            .map(each -> each.node)
            .toList();
    if (!known.isEmpty()) {
      return known;
    }
    var votes = new Int2IntOpenHashMap();
    all.forEach(each -> votes.addTo(each.itsHub, 1));
    int enough = Math.max(FEWEST_VOTES, (all.size() - votes.remove(LoadNote.NO_NODE)) / 4);
    return votes
        .keySet()
        .intStream()
        .filter(node -> votes.get(node) >= enough && mayBeOftenNeeded(node))
        .boxed()
        .sorted(Comparator.comparingInt(node -> -votes.get((int) node)))
        .limit(KEEPERS)
        .toList();
  }

  /** The node that this origin has most reason to call a hub, at first hand. */
  synchronized int busiest(Collection<Neighbour> all, List<Integer> present) {
    return all.stream()
        .filter(each -> 2 * queriesByNode.get(each.node) > recent.size())
        .max(Comparator.comparingDouble(each -> weight(each, present)))
        .map(each -> each.node)
        .orElse(LoadNote.NO_NODE);
  }

  private double weight(Neighbour other, List<Integer> present) {
    return queriesByNode.get(other.node)
        * (1 + other.rankedBusyPercent * other.rankedBusyPercent)
        * (present.contains(other.node) ? LOYALTY : 1);
  }
}
