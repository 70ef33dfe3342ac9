package org.peerlog.supply.bills;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;

/**
 * Keeps an import from mixing up two companies' parts. The standard rules keep what is in a
 * non-member's part under its number alone, so only the lines that buy it say whose bill that is.
 */
final class SharedNumbers {
  private final NewBills given;
  private final LineChanges lines;
  private final StoredFacts stored;
  private final Provenance provenance;
  private final String owner;
  private final Remarks remarks;
  private final List<String> adopting = new ArrayList<>();

  SharedNumbers(
      NewBills given,
      LineChanges lines,
      StoredFacts stored,
      Provenance provenance,
      String owner,
      Remarks remarks) {
    this.given = given;
    this.lines = lines;
    this.stored = stored;
    this.provenance = provenance;
    this.owner = owner;
    this.remarks = remarks;
  }

  /**
   * Refuses to change what is in a non-member's part that the documents do not describe, and to let
   * a part of theirs take over that part's bill.
   */
  void check() {
    Map<String, Set<String>> makers = new LinkedHashMap<>();
    Stream.concat(given.lines(), given.sharedLines())
        .filter(line -> given.isOutside(line.supplier()) && !given.own().contains(line.part()))
        .forEach(
            line -> {
              Fuel.spend(2, NewBills.SET_BYTES);
              makers.computeIfAbsent(line.part(), _ -> new LinkedHashSet<>()).add(line.supplier());
            });
    makers.forEach(this::check);
    given.own().forEach(id -> check(id, Set.of(owner)));
    recordFormerSuppliers();
    remarks.object(
        Check.ASSEMBLIES,
        "These components would get a stored bill that nothing uses, and that may be a bought"
            + " part's: %s. If it is theirs, list them in part.",
        adopting);
    remarks.object(
        Check.ASSEMBLIES,
        "You make parts with these numbers too, and a peer keeps one bill for each number, so"
            + " audits would miss what is in the non-members' ones: %s. Give them different names.",
        given.lostLines());
  }

  /** A bill that files gave outlives the last line that buys it. */
  private void recordFormerSuppliers() {
    Stream.concat(given.own().stream(), given.boughtNumbers().stream())
        .forEach(
            id ->
                provenance
                    .formerSuppliers(id)
                    .forEach(name -> provenance.setFormerSupplier(id, name, false)));
    lines
        .removed()
        .filter(line -> given.isOutside(line.supplier()) && lines.hasBillAfter(line.part()))
        .filter(
            line ->
                !given.own().contains(line.part()) && !given.boughtNumbers().contains(line.part()))
        .forEach(line -> provenance.setFormerSupplier(line.part(), line.supplier(), true));
  }

  private void check(String id, Set<String> described) {
    boolean hasBill = stored.hasBill(id);
    if (!hasBill && !lines.hasBillAfter(id)) {
      return;
    }
    Set<String> known =
        stored.usesOf(id).map(Line::supplier).collect(toCollection(ChargedNames::new));
    boolean isUnused =
        known.stream().noneMatch(name -> name.equals(owner) || given.isOutside(name));
    if (isUnused) {
      provenance.formerSuppliers(id).forEach(known::add);
    }
    boolean isOwn = described.contains(owner);
    boolean wasBought = known.stream().anyMatch(given::isOutside);
    boolean wasOwn = known.contains(owner) || stored.lists("product", id);
    // The bill of a number that the peer lists is its own, unless only a purchase brought it.
    if (given.isListed(id)
        && (isOwn || !given.gives(id))
        && (!hasBill || wasOwn || !wasBought || given.hasABillOfItsOwn(id))) {
      return;
    }
    boolean borrows = !given.gives(id) && !known.containsAll(described);
    boolean replaces = given.changesBillOf(id);
    stored
        .usesOf(id)
        .filter(line -> !described.contains(line.supplier()) && given.leadsToBillHere(line))
        .filter(line -> borrows || (replaces && lines.stays(line) && !given.gives(line.assembly())))
        .findFirst()
        .ifPresent(
            line -> {
              throw new ImportRefusedException(
                  ("%s has '%s' from %s, and this '%s' is from %s. A peer keeps one bill for each"
                          + " number, so each would seem to hold what is in the other. Give them"
                          + " different names.")
                      .formatted(
                          remarks.quote(line.assembly()),
                          id,
                          remarks.quote(line.supplier()),
                          id,
                          Remarks.list(described.stream())));
            });
    boolean isOthersBill = hasBill && !wasBought && !stored.billOf(id).allMatch(given::isOnlyOurs);
    if (!isOwn && (borrows || isOthersBill)) {
      throw new ImportRefusedException(
          ("There is a bill for '%s' already, and nothing says that it is that of the part from %s."
                  + " Give this part another name, or remove that bill.")
              .formatted(id, Remarks.list(described.stream())));
    }
    if (isOwn && borrows && wasBought) {
      adopting.add(id);
    }
  }
}
