package org.peerlog.bills;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.bills.Import.Part;
import org.peerlog.bills.Import.Product;

/**
 * The bills that an import's documents give, laid over the stored ones.
 *
 * <p>A peer keeps one bill for a number. So a non-member's is left out if the peer makes a part of
 * that number too, and so are those that only it leads to.
 */
final class NewBills {
  private final String owner;
  private final Set<String> members;
  private final StoredFacts stored;
  private final Tables tables;
  private final boolean isStandard;

  private final Set<String> products = new LinkedHashSet<>();
  private final Set<String> own = new LinkedHashSet<>();
  private final Map<String, Set<String>> nonMembersByNumber = new LinkedHashMap<>();
  private final Map<String, Set<Line>> bills = new LinkedHashMap<>();
  private final Map<String, Set<String>> givers = new HashMap<>();
  private final Set<String> notEmptied = new LinkedHashSet<>();
  private final Set<String> namesakes = new LinkedHashSet<>();

  NewBills(
      Import request, String owner, Set<String> members, StoredFacts stored, boolean isStandard) {
    this.owner = owner;
    this.members = members;
    this.stored = stored;
    this.tables = request.tables();
    this.isStandard = isStandard;
    for (Product product : request.products()) {
      products.add(product.id());
      product.parts().forEach(this::name);
    }
    Map<String, Set<Line>> bought = new HashMap<>();
    for (Product product : request.products()) {
      for (Part part : product.parts()) {
        if (part.bill() instanceof List<Line> bill) {
          describe(product, part, bill, part.maker().equals(owner) ? bills : bought);
        }
      }
    }
    var lines = new ArrayDeque<>(lines().toList());
    while (lines.poll() instanceof Line line) {
      if (!members.contains(line.supplier())
          && bought.remove(line.part()) instanceof Set<Line> bill) {
        bills.put(line.part(), bill);
        lines.addAll(bill);
      }
    }
  }

  private void name(Part part) {
    if (part.maker().equals(owner)) {
      own.add(part.id());
    } else if (isStandard && !members.contains(part.maker())) {
      nonMembersByNumber.computeIfAbsent(part.id(), _ -> new LinkedHashSet<>()).add(part.maker());
    } else {
      throw new ImportRefusedException(
          "%s answers for its own part '%s'.".formatted(part.maker(), part.id()));
    }
  }

  private void describe(Product product, Part part, List<Line> bill, Map<String, Set<Line>> into) {
    String id = part.id();
    if (!part.maker().equals(owner) && (own.contains(id) || isListed(id))) {
      namesakes.add(id);
      return;
    }
    // Generators call every leaf empty, also an assembly that they did not look into.
    if (bill.isEmpty()
        && !id.equals(product.id())
        && stored.billOf(id).stream().anyMatch(line -> !product.excluded().contains(line.part()))) {
      notEmptied.add(id);
      return;
    }
    // The owner has listed it and not called it raw, so its missing bill stays a finding.
    if (bill.isEmpty()
        && !id.equals(product.id())
        && isListed(id)
        && stored.billOf(id).isEmpty()
        && !stored.lists("raw", id)
        && !cameFromADocument(id)) {
      return;
    }
    Set<Line> lines = new LinkedHashSet<>();
    for (Line line : bill) {
      lines.add(isStandard ? line : new Line(id, line.part(), line.supplier(), BigDecimal.ONE));
    }
    if (!into.computeIfAbsent(id, _ -> lines).equals(lines)) {
      throw new ImportRefusedException("There are different bills for '%s'.".formatted(id));
    }
    givers.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(product.id());
  }

  private boolean cameFromADocument(String id) {
    return stored.usesOf(id).stream()
        .flatMap(use -> stored.rows(Provenance.RELATION, 0, use.assembly()).stream())
        .anyMatch(
            row ->
                row.length == 5
                    && row[1].toString().equals(id)
                    && !row[4].toString().equals(Provenance.OTHER_SOURCE));
  }

  /** Whether the peer lists the number as its own. Other parts' relations share {@code bom}. */
  boolean isListed(String id) {
    return stored.lists(tables.parts(), id)
        || (tables.hasBom() && stored.lists(Tables.USUAL.parts(), id));
  }

  /** A company that has joined is not asked for as long as it is still listed in outside. */
  boolean isOutside(String supplier) {
    return isStandard
        && !supplier.equals(owner)
        && (!members.contains(supplier) || stored.lists("outside", supplier));
  }

  /** Another member answers for its own parts, so a line that buys one leads to no bill here. */
  boolean leadsToBillHere(Line line) {
    return line.supplier().equals(owner) || isOutside(line.supplier());
  }

  /** What is in an assembly once the import is saved. */
  Collection<Line> billAfter(String id) {
    return bills.get(id) instanceof Set<Line> bill ? bill : stored.billOf(id);
  }

  boolean changesBillOf(String id) {
    return bills.get(id) instanceof Set<Line> bill && !bill.equals(Set.copyOf(stored.billOf(id)));
  }

  boolean gives(String id) {
    return bills.containsKey(id);
  }

  /** Whether a document says that nothing goes into this part of the peer's. */
  boolean isRaw(String id) {
    return own.contains(id) && gives(id) && billAfter(id).isEmpty();
  }

  Stream<Line> lines() {
    return bills.values().stream().flatMap(Set::stream);
  }

  /** By assembly. */
  Map<String, Set<Line>> bills() {
    return bills;
  }

  /** By assembly, the products whose documents give its bill. */
  Map<String, Set<String>> givers() {
    return givers;
  }

  Set<String> products() {
    return products;
  }

  /** The numbers of the peer's own parts. */
  Set<String> own() {
    return own;
  }

  /** By number, the non-members that supply a part. */
  Map<String, Set<String>> nonMembersByNumber() {
    return nonMembersByNumber;
  }

  /** The components that a document calls empty, and that keep their stored bills. */
  Set<String> notEmptied() {
    return notEmptied;
  }

  /** The non-members' parts whose bills are left out, since the peer makes those numbers too. */
  Set<String> namesakes() {
    return namesakes;
  }
}
