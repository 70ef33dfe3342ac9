package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The words by which a digest, and the state, name a product's lot that has a recalled one. */
final class LotUses {
  private static final String LOT = " lot ";
  private static final String HAS = " (has lot ";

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
