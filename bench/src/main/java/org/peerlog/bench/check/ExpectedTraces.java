package org.peerlog.bench.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.keelworks.Lots;
import org.peerlog.keelworks.Lots.Lot;
import org.peerlog.keelworks.graph.Parts;

/**
 * What {@code recalls} or {@code screen} must find, by graph search over the generator.
 *
 * @param subgoals the lots, or the parts, that the starts contain
 * @param findings each is a product, its lot, a part, that part's lot, and a status
 */
public record ExpectedTraces(int subgoals, Set<List<String>> findings) {
  public static ExpectedTraces recalls(Lots lots) {
    var graph = new Graph(lots, lots.products().longStream().boxed().flatMap(lots::lotsOf));
    graph.find(lot -> lot.number() == 0 && lots.hasNotice(lot.part()), "affected");
    graph.find(lot -> lot.number() == Lot.ANY && lots.hasNotice(lot.part()), "possibly affected");
    return new ExpectedTraces(graph.users.size(), graph.found);
  }

  public static ExpectedTraces screen(Lots lots) {
    var graph = new Graph(lots, lots.products().longStream().mapToObj(p -> new Lot(p, Lot.ANY)));
    graph.find(lot -> lots.originOf(lot.part()).equals(Lots.RESTRICTED_ORIGIN), "restricted");
    graph.find(lot -> lots.originOf(lot.part()).isEmpty(), "undeclared");
    return new ExpectedTraces(graph.users.size(), graph.found);
  }

  private static final class Graph {
    final Set<Lot> starts = new HashSet<>();
    final Map<Lot, List<Lot>> users = new HashMap<>();
    final Set<List<String>> found = new HashSet<>();

    Graph(Lots lots, Stream<Lot> from) {
      from.forEach(starts::add);
      starts.forEach(start -> users.put(start, new ArrayList<>()));
      for (var next = new ArrayDeque<>(starts); !next.isEmpty(); ) {
        Lot lot = next.remove();
        for (Lot input : lots.contentsOf(lot)) {
          if (!users.containsKey(input)) {
            next.add(input);
          }
          users.computeIfAbsent(input, _ -> new ArrayList<>()).add(lot);
        }
      }
    }

    void find(Predicate<Lot> isFinding, String status) {
      for (Lot finding : users.keySet().stream().filter(isFinding).toList()) {
        String part = Parts.name(finding.part());
        var above = new HashSet<>(List.of(finding));
        for (var next = new ArrayDeque<>(above); !next.isEmpty(); ) {
          Lot lot = next.remove();
          users.getOrDefault(lot, List.of()).stream().filter(above::add).forEach(next::add);
          if (starts.contains(lot)) {
            found.add(List.of(Parts.name(lot.part()), lot.name(), part, finding.name(), status));
          }
        }
      }
    }
  }
}
