package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Looks for a set of nodes to avoid that has an end of every failed link. */
final class CutCover {
  /** Members report the links, so the search must be bounded. */
  private static final int MOST_STEPS = 256;

  private final List<Link> links;
  private final BiPredicate<Integer, IntSet> canSpare;
  private final IntSet avoided;
  private int steps;

  /** A failed link, with the end that it is better to avoid first. */
  record Link(int first, int second) {}

  private CutCover(List<Link> links, IntSet avoided, BiPredicate<Integer, IntSet> canSpare) {
    this.links = links;
    this.avoided = new IntOpenHashSet(avoided);
    this.canSpare = canSpare;
  }

  /**
   * @param avoided the nodes that are avoided in any case
   * @param canSpare whether the query can do without a node, as well as those of a set
   * @return null if none was found
   */
  static @Nullable IntSet find(
      List<Link> links, IntSet avoided, BiPredicate<Integer, IntSet> canSpare) {
    var search = new CutCover(links, avoided, canSpare);
    return search.cover(0) ? search.avoided : null;
  }

  private boolean cover(int from) {
    for (int i = from; i < links.size(); i++) {
      Link link = links.get(i);
      if (!avoided.contains(link.first) && !avoided.contains(link.second)) {
        return coverWith(link.first, i + 1) || coverWith(link.second, i + 1);
      }
    }
    return true;
  }

  private boolean coverWith(int node, int next) {
    if (++steps > MOST_STEPS || !canSpare.test(node, avoided)) {
      return false;
    }
    avoided.add(node);
    if (cover(next)) {
      return true;
    }
    avoided.remove(node);
    return false;
  }
}
