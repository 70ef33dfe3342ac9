package org.peerlog.cli.data;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;

/**
 * What the documents of one import say is in each part.
 *
 * <p>Invariant: a peer keeps one bill for a number, so that bill is true of every component that
 * gets the number. Components of which that can't be known are refused, in one file or in several.
 */
final class Descriptions {
  /** By number, the quantity of each {@code (part, supplier)}. */
  private final Map<String, Map<List<String>, BigDecimal>> bills = new LinkedHashMap<>();

  /** By number, the first component of each maker, group and version. */
  private final Map<String, Map<List<String>, Mention>> mentions = new LinkedHashMap<>();

  private final Map<List<String>, String> groupsByNumberAndMaker = new HashMap<>();

  private record Mention(String file, Item item, boolean hasBill) {}

  /**
   * @param bill null if the document does not say what is in the component
   */
  void add(String file, Item item, @Nullable Map<List<String>, BigDecimal> bill) {
    String group =
        groupsByNumberAndMaker.computeIfAbsent(List.of(item.id(), item.maker()), _ -> item.group());
    if (!group.equals(item.group())) {
      throw Failure.badInput(
          "%s: components of the groups '%s' and '%s' would both be '%s'; use --with-groups"
              .formatted(file, group, item.group(), item.id()));
    }
    if (bill != null && !bills.computeIfAbsent(item.id(), _ -> bill).equals(bill)) {
      throw Failure.badInput(
          ("%s: there are different bills for '%s', and a peer keeps one for each number. Leave one"
                  + " out, give the parts different names, or use --with-versions")
              .formatted(file, item.id()));
    }
    mentions
        .computeIfAbsent(item.id(), _ -> new LinkedHashMap<>())
        .merge(
            List.of(item.maker(), item.version()),
            new Mention(file, item, bill != null),
            (first, next) -> first.hasBill ? first : next);
  }

  /** Refuses a component that is only named, if it would get the bill of another part. */
  void checkNoneBorrowsABill() {
    for (String id : bills.keySet()) {
      var all = mentions.getOrDefault(id, Map.of()).values();
      for (Mention named : all) {
        if (all.stream().noneMatch(other -> other.hasBill && other.item.isSamePart(named.item))) {
          throw Failure.badInput(
              ("%s: '%s' of %s%s would get the bill of another maker's or version's part with that"
                      + " number. Give the parts different names, or use --with-versions")
                  .formatted(
                      named.file,
                      id,
                      named.item.maker(),
                      named.item.version().isEmpty()
                          ? ""
                          : ", version " + named.item.version() + ","));
        }
      }
    }
  }

  Map<String, Map<List<String>, BigDecimal>> bills() {
    return bills;
  }
}
