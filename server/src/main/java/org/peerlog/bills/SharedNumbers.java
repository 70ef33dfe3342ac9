package org.peerlog.bills;

import static java.util.stream.Collectors.toSet;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps an import from mixing up two companies' parts. The standard rules keep what is in a
 * non-member's part under its number alone, so only the lines that buy it say whose bill that is.
 */
final class SharedNumbers {
  private SharedNumbers() {}

  /**
   * Refuses to change what is in a non-member's part that the documents do not describe, and to let
   * a part of theirs take over that part's bill.
   */
  static void check(NewBills given, StoredFacts stored, String owner) {
    Map<String, Set<String>> makers = new LinkedHashMap<>();
    given
        .lines()
        .filter(line -> given.isOutside(line.supplier()))
        .forEach(
            line ->
                makers
                    .computeIfAbsent(line.part(), _ -> new LinkedHashSet<>())
                    .add(line.supplier()));
    given.own().forEach(id -> makers.put(id, Set.of(owner)));
    makers.forEach(
        (id, described) -> {
          // The bill of a number that the peer lists is known to be its own.
          if (!given.isListed(id) && (given.gives(id) || !stored.billOf(id).isEmpty())) {
            check(id, described, given, stored);
          }
        });
  }

  private static void check(String id, Set<String> described, NewBills given, StoredFacts stored) {
    List<Line> buyers = stored.usesOf(id);
    Set<String> known = buyers.stream().map(Line::supplier).collect(toSet());
    boolean borrows = !given.gives(id) && !known.containsAll(described);
    boolean replaces = given.changesBillOf(id);
    String makers = String.join(" or ", described);
    for (Line line : buyers) {
      boolean isAnothers = given.isOutside(line.supplier()) && !described.contains(line.supplier());
      if (isAnothers && (borrows || (replaces && !given.gives(line.assembly())))) {
        throw new ImportRefusedException(
            ("%s has '%s' from %s, and this '%s' is from %s. A peer keeps one bill for each number,"
                 + " so each would seem to hold what is in the other. Give them different names.")
                .formatted(line.assembly(), id, line.supplier(), id, makers));
      }
    }
    // A bill that no line buys is the peer's own, since an import leaves no other behind.
    boolean takesOwn =
        given.gives(id)
            && !stored.billOf(id).isEmpty()
            && known.stream().noneMatch(given::isOutside);
    if ((borrows || takesOwn) && described.stream().allMatch(given::isOutside)) {
      throw new ImportRefusedException(
          ("There is a bill for '%s' already, and nothing says that it is that of the part from %s."
                  + " Give this part another name, or remove that bill.")
              .formatted(id, makers));
    }
  }
}
