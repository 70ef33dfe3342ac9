package org.peerlog.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.peerlog.keelworks.graph.Parts;

/**
 * The parts one or more steps from some seeds.
 *
 * @param facts the facts keyed by those parts and the seeds
 * @param hops the most changes of peer on the shortest way to any of them
 */
record Reach(LongSet parts, long facts, int hops) {
  /** Breadth first by peers: all that can be reached in house comes before the next hop. */
  static Reach from(LongSet seeds, Consortium.Step step, Consortium consortium) {
    var parts = new LongOpenHashSet();
    var neighbours = new LongArrayList();
    var here = new LongArrayList(seeds);
    var abroad = new LongArrayList();
    long facts = 0;
    int hops = 0;
    for (int level = 0; !here.isEmpty(); level++) {
      while (!here.isEmpty()) {
        long part = here.popLong();
        facts += step.from(part, neighbours) + consortium.records(part);
        hops = Math.max(hops, level + (consortium.asksCertifier(part) ? 1 : 0));
        for (int i = 0; i < neighbours.size(); i++) {
          long next = neighbours.getLong(i);
          if (Parts.maker(next) != Parts.maker(part)) {
            abroad.add(next);
          } else if (parts.add(next) && !seeds.contains(next)) {
            here.add(next);
          }
        }
      }
      while (!abroad.isEmpty()) {
        long next = abroad.popLong();
        if (parts.add(next) && !seeds.contains(next)) {
          here.add(next);
        }
      }
    }
    return new Reach(parts, facts, hops);
  }
}
