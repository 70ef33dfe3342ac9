package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The words by which a digest, and the state, name a product's lot that has a recalled one. */
final class LotUses {
  static final String AFFECTED = "affected";
  private static final String LOT = " lot ";
  private static final String HAS = " (has lot ";

  private static final String POSSIBLY = ", possibly affected)";

  private LotUses() {}

  static String of(String product, String lot, String customer, String partLot) {
    return product
        + LOT
        + lot
        + (customer.isEmpty() ? "" : " for " + customer)
        + HAS
        + partLot
        + ")";
  }

  static String withStatus(String use, String status) {
    return status.equals(AFFECTED) ? use : possible(use);
  }

  private static String possible(String use) {
    return use.substring(0, use.length() - 1) + POSSIBLY;
  }

  static boolean isSure(String use) {
    return !use.endsWith(POSSIBLY);
  }

  /** Leaves out each possible use that is also a sure one. Only lot {@code *} can be both. */
  static List<String> surest(List<String> uses) {
    Set<String> outdone =
        uses.stream()
            .filter(use -> use.endsWith(HAS + "*)"))
            .map(LotUses::possible)
            .collect(toSet());
    return outdone.isEmpty() ? uses : uses.stream().filter(use -> !outdone.contains(use)).toList();
  }

  /** There are several only if a name has the word "lot" in it, and one of them is the true one. */
  static List<String> productsOf(String use) {
    List<String> products = new ArrayList<>(1);
    int last = use.lastIndexOf(HAS);
    for (int end = use.indexOf(LOT); end >= 0 && end < last; end = use.indexOf(LOT, end + 1)) {
      products.add(use.substring(0, end));
    }
    return products;
  }

  /** Those that have ended, and whose product's lot has no other lot of the part instead. */
  static List<String> freed(List<String> ended, List<String> remaining) {
    Set<String> held = remaining.stream().map(LotUses::productLot).collect(toSet());
    return ended.stream().filter(use -> !held.contains(productLot(use))).toList();
  }

  private static String productLot(String use) {
    return use.substring(0, use.lastIndexOf(HAS));
  }
}
