package org.peerlog.engine.path;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerlog.engine.wire.SubgoalId;

/** The graph of calls below one subgoal, as its mapper is told of it, and the paths in it. */
final class Mapping {
  static final int LONGEST_PATH = 256;

  /** A mapping goes this far, so that links up to {@link #LONGEST_PATH} away get whole paths. */
  static final int MOST_DEPTH = 2 * LONGEST_PATH;

  private static final int MOST_EDGES = 4096;

  /** It is taken to be over when no edge has come for this long. */
  private static final long QUIET_MILLIS = 2000;

  private final SubgoalId root;
  private final Map<SubgoalId, List<SubgoalId>> callees = new LinkedHashMap<>();
  private int edges;
  private long endsAt;

  Mapping(SubgoalId root, long now) {
    this.root = root;
    this.endsAt = now + QUIET_MILLIS;
  }

  long endsAt() {
    return endsAt;
  }

  void add(SubgoalId caller, SubgoalId callee, long now) {
    if (edges++ < MOST_EDGES) {
      callees.computeIfAbsent(caller, _ -> new ArrayList<>(1)).add(callee);
      endsAt = now + QUIET_MILLIS;
    }
  }

  /**
   * The links, or none if no chain is long. A subgoal with only a few hops below it is no link:
   * that leaves out the sub-assemblies that hang from a loop.
   *
   * @param few so many hops take no longer than a check and a start
   */
  List<WalkStep.Keep> links(int few) {
    for (int round = 1; round < few; round++) {
      Set<SubgoalId> last =
          callees.keySet().stream()
              .filter(
                  each ->
                      callees.getOrDefault(each, List.of()).stream()
                          .noneMatch(callees::containsKey))
              .collect(Collectors.toSet());
      callees.keySet().removeAll(last);
    }
    List<WalkStep.Keep> links = new ArrayList<>();
    distancesFrom(root, MOST_EDGES)
        .forEach(
            (link, fromRoot) -> {
              Map<SubgoalId, Integer> beyond = distancesFrom(link, LONGEST_PATH);
              boolean pays = fromRoot <= LONGEST_PATH && beyond.containsValue(few);
              beyond.remove(link);
              links.add(new WalkStep.Keep(link, pays ? List.copyOf(beyond.keySet()) : List.of()));
            });
    return links.stream().allMatch(link -> link.beyond().isEmpty()) ? List.of() : links;
  }

  /** Breadth first, the nearest so many. */
  private Map<SubgoalId, Integer> distancesFrom(SubgoalId start, int most) {
    Map<SubgoalId, Integer> distances = new LinkedHashMap<>(Map.of(start, 0));
    List<SubgoalId> level = List.of(start);
    for (int distance = 1; !level.isEmpty(); distance++) {
      List<SubgoalId> next = new ArrayList<>();
      for (SubgoalId caller : level) {
        for (SubgoalId callee : callees.getOrDefault(caller, List.of())) {
          if (distances.size() < most
              && callees.containsKey(callee)
              && distances.putIfAbsent(callee, distance) == null) {
            next.add(callee);
          }
        }
      }
      level = next;
    }
    return distances;
  }
}
