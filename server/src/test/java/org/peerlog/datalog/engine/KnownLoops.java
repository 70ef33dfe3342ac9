package org.peerlog.datalog.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/**
 * How many of Keelworks' recycling loops the nodes know, by a plain search of the graph.
 *
 * @param known those of which every part that another peer calls is a whole link, at both copies
 */
record KnownLoops(long known, long all) {
  static KnownLoops of(Keelworks world, Stream<Link> links) {
    Map<Long, Integer> copies = new HashMap<>();
    links
        .filter(Link::isWhole)
        .map(link -> Parts.named(link.subgoal().binding().values()[0].toString()))
        .forEach(part -> copies.merge(part, 1, Integer::sum));
    long[] starts =
        IntStream.range(0, world.scale().programmes())
            .boxed()
            .flatMapToLong(world.graph()::loopStarts)
            .toArray();
    long known = 0;
    for (long start : starts) {
      boolean isKnown = true;
      long part = start;
      do {
        long next = nextOnLoop(world.graph(), part);
        isKnown &= Parts.maker(next) == Parts.maker(part) || copies.getOrDefault(next, 0) == 2;
        part = next;
      } while (part != start);
      known += isKnown ? 1 : 0;
    }
    return new KnownLoops(known, starts.length);
  }

  /** It comes first on the bill, before any branch. */
  private static long nextOnLoop(SupplyGraph graph, long part) {
    var bill = new LongArrayList();
    graph.components(part, bill);
    return bill.getLong(0);
  }
}
