package org.peerlog.supply.bills;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.bills.Import.Part;
import org.peerlog.supply.bills.Import.Product;

/**
 * The bills that an import's documents give, laid over the stored ones.
 *
 * <p>A peer keeps one bill for a number. So a non-member's is left out if the peer makes a part of
 * that number too. Its document is still a source of the lines that the peer's bill has as well.
 */
final class NewBills {
  /** A small hash set, and its entry in a map. */
  static final int SET_BYTES = 256;

  private final String owner;
  private final Set<String> members;
  private final StoredFacts stored;
  private final Provenance provenance;
  private final Tables tables;
  private final boolean isStandard;

  private final Set<String> products = new LinkedHashSet<>();
  private final Set<String> own = new LinkedHashSet<>();
  private final Set<String> boughtNumbers = new LinkedHashSet<>();
  private final Set<String> nonMembers = new LinkedHashSet<>();
  private final Map<String, Set<Line>> bills = new LinkedHashMap<>();
  private final Map<String, Set<String>> givers = new HashMap<>();
  private final Set<String> notEmptied = new LinkedHashSet<>();

  /** The bills of non-members' parts that are not among {@link #bills}. */
  private final Map<String, Set<Line>> leftOut = new HashMap<>();

  /** The numbers among those that the peer makes too, and the products that describe them. */
  private final Map<String, Set<String>> namesakes = new LinkedHashMap<>();

  NewBills(
      Import request,
      String owner,
      Set<String> members,
      StoredFacts stored,
      Provenance provenance,
      boolean isStandard) {
    this.owner = owner;
    this.members = members;
    this.stored = stored;
    this.provenance = provenance;
    this.tables = request.tables();
    this.isStandard = isStandard;
    for (Product product : request.products()) {
      products.add(product.id());
      for (Part part : product.parts()) {
        name(part);
        if (part.bill() instanceof List<Line> bill) {
          describe(product, part.id(), bill, part.maker().equals(owner) ? bills : leftOut);
        }
      }
    }
    var lines = new ArrayDeque<>(lines().toList());
    while (lines.poll() instanceof Line line) {
      Fuel.spend(1, 0);
      String id = line.part();
      if (!members.contains(line.supplier())
          && !namesakes.containsKey(id)
          && leftOut.get(id) instanceof Set<Line> bill) {
        if (isMadeHere(id)) {
          Fuel.spend(1, SET_BYTES);
          namesakes.put(id, new LinkedHashSet<>());
          paid(bill.stream()).filter(this::isKept).forEach(lines::add);
        } else {
          leftOut.remove(id);
          bills.put(id, bill);
          lines.addAll(bill);
        }
      }
    }
    request.products().forEach(this::recordGiver);
  }

  private void name(Part part) {
    Fuel.spend(2, 0);
    if (part.maker().equals(owner)) {
      own.add(part.id());
    } else if (isStandard && !members.contains(part.maker())) {
      boughtNumbers.add(part.id());
      nonMembers.add(part.maker());
    } else {
      throw new ImportRefusedException(
          "%s answers for its own part '%s'.".formatted(part.maker(), part.id()));
    }
  }

  private void describe(Product product, String id, List<Line> bill, Map<String, Set<Line>> into) {
    // Generators call every leaf empty, also an assembly that they did not look into.
    if (bill.isEmpty()
        && !id.equals(product.id())
        && stored.billOf(id).anyMatch(line -> !product.excluded().contains(line.part()))) {
      notEmptied.add(id);
      return;
    }
    Fuel.spend(1, bill.isEmpty() ? 0 : SET_BYTES);
    Set<Line> lines = bill.isEmpty() ? Set.of() : new LinkedHashSet<>();
    for (Line line : bill) {
      Fuel.spend(2, 0);
      lines.add(isStandard ? line : new Line(id, line.part(), line.supplier(), BigDecimal.ONE));
    }
    if (!into.computeIfAbsent(id, _ -> lines).equals(lines)) {
      throw new ImportRefusedException("There are different bills for '%s'.".formatted(id));
    }
  }

  private void recordGiver(Product product) {
    for (Part part : product.parts()) {
      String id = part.id();
      if (part.bill() instanceof List<Line> said
          && bills.get(id) instanceof Set<Line> bill
          && said.isEmpty() == bill.isEmpty()
          && (part.maker().equals(owner) || !leftOut.containsKey(id))) {
        Fuel.spend(2, SET_BYTES);
        givers.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(product.id());
      } else if (part.bill() != null && namesakes.containsKey(id) && !part.maker().equals(owner)) {
        Fuel.spend(2, SET_BYTES);
        requireNonNull(namesakes.get(id)).add(product.id());
      }
    }
  }

  /** A list of materials has bought ones too, so a row in {@code part} is not enough. */
  private boolean isMadeHere(String id) {
    return own.contains(id)
        || stored
            .usesOf(id)
            .anyMatch(line -> isOwn(line) && !gives(line.assembly()) && !isOnlyOurs(line))
        || (isListed(id) && hasABillOfItsOwn(id));
  }

  /** Whether a line of the stored bill is there for another reason than that it is a component. */
  boolean hasABillOfItsOwn(String id) {
    return stored
        .billOf(id)
        .map(provenance::sourcesOf)
        .anyMatch(sources -> sources.contains(id) || sources.equals(List.of(Provenance.FILES)));
  }

  /** Whether a stored line came from no other source than these products' documents. */
  boolean isOnlyOurs(Line line) {
    return products.containsAll(provenance.sourcesOf(line));
  }

  /** Whether the peer lists the number. Other parts' relations share {@code bom}. */
  boolean isListed(String id) {
    return stored.lists(tables.parts(), id)
        || (tables.hasBom()
            && !tables.equals(Tables.USUAL)
            && stored.lists(Tables.USUAL.parts(), id));
  }

  boolean isOwn(Line line) {
    return line.supplier().equals(owner);
  }

  /** A company that has joined is not asked for as long as it is still listed in outside. */
  boolean isOutside(String supplier) {
    return isStandard
        && !supplier.equals(owner)
        && (!members.contains(supplier) || stored.lists("outside", supplier));
  }

  /** Another member answers for its own parts, so a line that buys one leads to no bill here. */
  boolean leadsToBillHere(Line line) {
    return isOwn(line) || isOutside(line.supplier());
  }

  /** What is in an assembly that the import does not drop, once it is saved. */
  Stream<Line> billAfter(String id) {
    return bills.get(id) instanceof Set<Line> bill ? paid(bill.stream()) : stored.billOf(id);
  }

  boolean changesBillOf(String id) {
    return bills.get(id) instanceof Set<Line> bill
        && !(stored.billOf(id).allMatch(bill::contains)
            && stored.billOf(id).count() >= bill.size());
  }

  boolean gives(String id) {
    return bills.containsKey(id);
  }

  Stream<Line> lines() {
    return paid(bills.values().stream().flatMap(Set::stream));
  }

  private static Stream<Line> paid(Stream<Line> lines) {
    return lines.peek(_ -> Fuel.spend(1, 0));
  }

  /** The stored lines of an assembly that its new bill lacks. */
  Stream<Line> replacedLinesOf(String id) {
    return bills.get(id) instanceof Set<Line> bill
        ? stored.billOf(id).filter(line -> !bill.contains(line))
        : Stream.empty();
  }

  /** By assembly. */
  Map<String, Set<Line>> bills() {
    return bills;
  }

  /** The products whose documents give an assembly's bill. */
  Set<String> giversOf(String id) {
    return givers.getOrDefault(id, Set.of());
  }

  /** The products whose documents give a line of {@link #billAfter}. */
  Stream<String> giversOf(Line line) {
    String id = line.assembly();
    Set<String> ofNamesake =
        leftOut.getOrDefault(id, Set.of()).contains(line)
            ? namesakes.getOrDefault(id, Set.of())
            : Set.of();
    return Stream.concat(giversOf(id).stream(), ofNamesake.stream());
  }

  Set<String> namesakes() {
    return namesakes.keySet();
  }

  Set<String> products() {
    return products;
  }

  /** The numbers of the peer's own parts. */
  Set<String> own() {
    return own;
  }

  /** The numbers of non-members' parts. */
  Set<String> boughtNumbers() {
    return boughtNumbers;
  }

  Set<String> nonMembers() {
    return nonMembers;
  }

  /** The components that a document calls empty, and that keep their stored bills. */
  Set<String> notEmptied() {
    return notEmptied;
  }

  /** What is in non-members' parts and is not saved, since the peer makes those numbers too. */
  Stream<Line> lostLines() {
    return linesOfNamesakes().filter(line -> !isKept(line));
  }

  /** What is in non-members' parts, and in the peer's own with those numbers as well. */
  Stream<Line> sharedLines() {
    return linesOfNamesakes().filter(this::isKept);
  }

  private Stream<Line> linesOfNamesakes() {
    return paid(namesakes().stream().flatMap(id -> leftOut.getOrDefault(id, Set.of()).stream()));
  }

  private boolean isKept(Line line) {
    return bills.get(line.assembly()) instanceof Set<Line> bill
        ? bill.contains(line)
        : stored.has(line);
  }
}
