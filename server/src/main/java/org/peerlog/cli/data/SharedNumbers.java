package org.peerlog.cli.data;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Values;

/**
 * Keeps an import from mixing up two companies' parts. The standard rules keep what is in a
 * non-member's part under its number alone, so only the lines that buy it say whose bill that is.
 */
final class SharedNumbers {
  private static final int PART = 1;
  private static final int SUPPLIER = 2;

  private final StoredFacts stored;
  private final String linkRelation;
  private final String owner;
  private final Predicate<String> isMember;

  SharedNumbers(StoredFacts stored, String linkRelation, String owner, Predicate<String> isMember) {
    this.stored = stored;
    this.linkRelation = linkRelation;
    this.owner = owner;
    this.isMember = isMember;
  }

  /** Another member answers for its own parts, so a line that buys one leads to no bill here. */
  boolean keepsBillOf(String supplier) {
    return supplier.equals(owner) || !isMember.test(supplier);
  }

  /**
   * Refuses to change what is in a non-member's part that the documents do not describe, and to let
   * a part of theirs take over that part's bill.
   *
   * @param makers by number, who makes it according to the documents. It leaves out the numbers
   *     that the peer makes already, since their bills are known to be its own.
   * @param bills the rows that are to be saved, by assembly
   */
  void check(Map<String, Set<String>> makers, Map<String, List<List<String>>> bills)
      throws IOException {
    var buyers = stored.withValueIn(linkRelation, PART, makers.keySet());
    var earlier = stored.startingWith(linkRelation, makers.keySet());
    for (var entry : makers.entrySet()) {
      String id = entry.getKey();
      Set<String> described = entry.getValue();
      List<List<String>> lines =
          buyers.getOrDefault(id, List.of()).stream().map(SharedNumbers::texts).toList();
      Set<List<String>> before =
          earlier.getOrDefault(id, List.of()).stream().map(SharedNumbers::texts).collect(toSet());
      List<List<String>> after = bills.get(id);
      Set<String> known = lines.stream().map(line -> line.get(SUPPLIER)).collect(toSet());
      boolean borrows = after == null && !before.isEmpty() && !known.containsAll(described);
      boolean replaces = after != null && !before.equals(Set.copyOf(after));
      for (List<String> line : lines) {
        String supplier = line.get(SUPPLIER);
        boolean isAnothers = !isMember.test(supplier) && !described.contains(supplier);
        if (isAnothers && (borrows || (replaces && !bills.containsKey(line.getFirst())))) {
          throw Failure.badInput(
              ("nothing was imported. %s has '%s' from %s, and this '%s' is from %s. A peer keeps"
                   + " one bill for each number, so each would seem to hold what is in the other."
                   + " Give them different names.")
                  .formatted(line.getFirst(), id, supplier, id, String.join(" or ", described)));
        }
      }
      // A bill that no line buys is the peer's own, since an import leaves no other behind.
      boolean takesOwn = after != null && !before.isEmpty() && known.stream().allMatch(isMember);
      if ((borrows || takesOwn) && described.stream().noneMatch(isMember)) {
        throw Failure.badInput(
            ("nothing was imported. There is a bill for '%s' already, and nothing says that it is"
                 + " that of the part from %s. Give this part another name, or remove that bill.")
                .formatted(id, String.join(" or ", described)));
      }
    }
  }

  /**
   * The stored bills of the non-members' parts that nothing will buy any more. Only those lines
   * said whose bills they are, so the next part with such a number would take one over.
   *
   * @param removed the stored lines that the import removes
   * @param stillUsed the documents' own parts, and those whose bills their lines lead to
   */
  List<List<Object>> leftBehind(
      List<List<Object>> removed, Set<String> stillUsed, List<String> partRelations)
      throws IOException {
    Map<String, List<List<Object>>> dropped = new LinkedHashMap<>();
    for (List<List<Object>> lines = removed; !lines.isEmpty(); ) {
      Set<String> bought = new HashSet<>();
      lines.stream()
          .filter(line -> !isMember.test(line.get(SUPPLIER).toString()))
          .forEach(line -> bought.add(line.get(PART).toString()));
      bought.removeAll(stillUsed);
      bought.removeAll(dropped.keySet());
      var bills = stored.startingWith(linkRelation, bought);
      bills.keySet().removeAll(stored.keysInAny(partRelations, bills.keySet()));
      dropped.putAll(bills);
      lines = bills.values().stream().flatMap(List::stream).toList();
    }
    // Bills may buy each other, so what stays is found from the lines that stay.
    Set<List<Object>> gone = new HashSet<>(removed);
    var staying = new ArrayDeque<List<Object>>();
    stored.withValueIn(linkRelation, PART, dropped.keySet()).values().stream()
        .flatMap(List::stream)
        .filter(line -> !gone.contains(line) && !dropped.containsKey(line.getFirst().toString()))
        .forEach(staying::add);
    while (staying.poll() instanceof List<Object> line) {
      if (keepsBillOf(line.get(SUPPLIER).toString())
          && dropped.remove(line.get(PART).toString()) instanceof List<List<Object>> bill) {
        staying.addAll(bill);
      }
    }
    return dropped.values().stream().flatMap(List::stream).toList();
  }

  /** The first four columns, as a document's lines have them. */
  static List<String> texts(List<Object> row) {
    return row.stream().limit(4).map(Values::format).toList();
  }
}
