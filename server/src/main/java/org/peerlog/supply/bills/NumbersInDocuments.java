package org.peerlog.supply.bills;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.bills.Import.Part;
import org.peerlog.supply.bills.Import.Product;

/**
 * Which of an import's documents have each part. Within one document, two components are two parts,
 * however alike their names: an audit of its product reaches both.
 */
final class NumbersInDocuments {
  private static final int ENTRY_BYTES = 48;

  private final Map<String, Set<String>> byNumber = new HashMap<>();
  private final Map<PartKey, Set<String>> byLine = new HashMap<>();

  NumbersInDocuments(Import request) {
    for (Product product : request.products()) {
      for (Part part : product.parts()) {
        add(byNumber, part.id(), product);
        if (part.bill() instanceof List<Line> bill) {
          bill.forEach(line -> add(byLine, line.partKey(), product));
        }
      }
    }
  }

  /**
   * Whether every document with the one number has the other, as a part that no other member makes.
   */
  boolean allHave(String number, String other) {
    return areAmong(number, byNumber.getOrDefault(other, Set.of()));
  }

  /** Whether every document with the number has that line's part, from its supplier. */
  boolean allBuy(String number, Line line) {
    return areAmong(number, byLine.getOrDefault(line.partKey(), Set.of()));
  }

  private boolean areAmong(String number, Set<String> products) {
    Set<String> having = byNumber.getOrDefault(number, Set.of());
    Fuel.spend(having.size(), 0);
    return products.containsAll(having);
  }

  private static <K> void add(Map<K, Set<String>> index, K key, Product product) {
    Fuel.spend(2, index.containsKey(key) ? ENTRY_BYTES : NewBills.SET_BYTES);
    index.computeIfAbsent(key, _ -> new HashSet<>()).add(product.id());
  }
}
