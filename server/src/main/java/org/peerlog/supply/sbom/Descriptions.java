package org.peerlog.supply.sbom;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.bills.Line;
import org.peerlog.supply.bills.PartKey;

/**
 * What the documents of one import say is in each part.
 *
 * <p>Invariant: a peer keeps one bill for a number, so that bill is true of every component that
 * gets the number. Components of which that can't be known are refused, in one file or in several.
 */
final class Descriptions {
  /** By number, the first component that has a bill. */
  private final Map<String, Mention> described = new LinkedHashMap<>();

  /** By number, the first component of each maker and version. */
  private final Map<String, Map<List<String>, Mention>> mentions = new HashMap<>();

  private final Map<PartKey, Mention> firstByNumberAndMaker = new HashMap<>();

  private record Mention(String file, Item item, @Nullable Set<Line> bill) {}

  /**
   * @param bill null if the document does not say what is in the component
   */
  void add(String file, Item item, @Nullable List<Line> bill) {
    var mention = new Mention(file, item, bill == null ? null : new HashSet<>(bill));
    Mention first = firstByNumberAndMaker.computeIfAbsent(item.key(), _ -> mention);
    if (!first.item.group().equals(item.group())) {
      throw clash("components of different groups would both be", first, mention);
    }
    if (mention.bill != null) {
      Mention earlier = described.computeIfAbsent(item.id(), _ -> mention);
      if (!mention.bill.equals(earlier.bill)) {
        throw clash("there are different bills for", earlier, mention);
      }
    }
    mentions
        .computeIfAbsent(item.id(), _ -> new LinkedHashMap<>())
        .merge(
            List.of(item.maker(), item.version()),
            mention,
            (one, next) -> one.bill != null ? one : next);
  }

  /** Refuses a component that is only named, if it would get the bill of another part. */
  void checkNoneBorrowsABill() {
    described.forEach(
        (id, withBill) -> {
          var all = mentions.getOrDefault(id, Map.of()).values();
          for (Mention named : all) {
            if (named.bill == null
                && all.stream()
                    .noneMatch(each -> each.bill != null && each.item.isSamePart(named.item))) {
              throw clash(
                  "a part would get the bill of another maker's or version's", withBill, named);
            }
          }
        });
  }

  private static BadDocumentException clash(String problem, Mention first, Mention second) {
    return new BadDocumentException(
        "%s: %s '%s', and a peer keeps one bill for each number. The two are %s%s and %s. %s"
            .formatted(
                second.file,
                problem,
                second.item.id(),
                first.item.label(),
                first.file.equals(second.file) ? "" : " in " + first.file,
                second.item.label(),
                second.item.adviceToTellFrom(first.item)));
  }
}
