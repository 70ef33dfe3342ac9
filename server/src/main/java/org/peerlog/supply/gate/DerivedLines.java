package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;
import static org.peerlog.supply.gate.StandardTables.RAW;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.LocalQueries;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.gate.AuditInputs.Input;
import org.peerlog.supply.rules.TraceRules;

/**
 * The lines that a member's own rules give its bills before a write, as (assembly, part, supplier).
 * Under the standard rules it reads nothing.
 *
 * <p>A write asks no other peer. So where the rules test one, a line counts if they give it when
 * all such tests fail, or when those that favour it hold. A line too many only adds findings.
 */
final class DerivedLines {
  private final Proposal write;
  private @Nullable RowSorter all;
  private @Nullable RowSorter lost;
  private Set<String> readForLost = Set.of();
  private @Nullable Map<Value, Set<Value>> lostSuppliers;

  DerivedLines(Proposal write) {
    this.write = write;
  }

  /** The list of non-members says only who answers for a line. */
  private List<Input> inputs() {
    return AuditInputs.of(write.before.rules()).ofDerivedLines().stream()
        .filter(input -> !input.relation().equals(OUTSIDE))
        .toList();
  }

  boolean mayChange() {
    return !inputs().isEmpty()
        && ((write.changesRules() && recordsLots())
            || inputs().stream().anyMatch(input -> write.staged.changes(input.relation())));
  }

  /** To keep what new rules take away costs a version of its own, so only such a peer does. */
  private boolean recordsLots() {
    return Stream.of(SHIPMENT, LOT_INPUT)
        .anyMatch(table -> write.before.hasRows(table) || write.before.hasRules(table));
  }

  void forEachLost(Consumer<Value[]> action) {
    if (!mayChange()) {
      return;
    }
    if (lost == null) {
      RowSorter lines = write.staged.newSorter();
      readForLost = write.staged.readsOf(() -> findLost(line -> lines.add(line, null)));
      lost = lines;
    }
    write.staged.noteReads(readForLost);
    for (RowCursor lines = lost.sorted(); lines.next(); ) {
      action.accept(lines.row());
    }
  }

  /** The suppliers in the lost lines, by part. */
  Map<Value, Set<Value>> lostSuppliers() {
    if (lostSuppliers == null) {
      Map<Value, Set<Value>> suppliers = new HashMap<>();
      forEachLost(
          line -> {
            if (suppliers.computeIfAbsent(line[1], _ -> new HashSet<>()).add(line[2])) {
              Fuel.spend(1, 2 * RowMemory.bytesOf(line));
            }
          });
      lostSuppliers = suppliers;
    }
    write.staged.noteReads(readForLost);
    return lostSuppliers;
  }

  /** For a write of facts. A line that {@code bom} stores may be given too. */
  void forEachGained(Consumer<Value[]> action) {
    if (!mayChange()) {
      return;
    }
    Consumer<List<Value>> give = line -> action.accept(line.toArray(Value.NONE));
    if (comparesWholeBills()) {
      linesOnlyIn(write.after, write.before).forEach(give);
      return;
    }
    for (RowCursor rows = touchedAssemblies().sorted(); rows.next(); ) {
      if (!rows.isRepeat()) {
        Set<List<Value>> lines = linesOf(write.after, rows.row()[0], (_, _) -> false);
        lines.removeAll(linesOf(write.before, rows.row()[0], (_, _) -> false));
        lines.forEach(give);
      }
    }
  }

  private void findLost(Consumer<Value[]> action) {
    if (comparesWholeBills()) {
      linesOnlyIn(write.before, write.after)
          .forEach(line -> action.accept(line.toArray(Value.NONE)));
      return;
    }
    for (RowCursor rows = touchedAssemblies().sorted(); rows.next(); ) {
      if (!rows.isRepeat()) {
        Set<List<Value>> lines = new HashSet<>();
        suppositions().forEach(holding -> lines.addAll(lostLinesOf(rows.row()[0], holding)));
        lines.forEach(line -> action.accept(line.toArray(Value.NONE)));
      }
    }
  }

  /** A rule that computes an assembly's number reads all its rows for each one that is asked. */
  private boolean comparesWholeBills() {
    return AuditInputs.of(write.before.rules()).computesAssemblies()
        && listsAllLines(write.before)
        && listsAllLines(write.after);
  }

  private static boolean listsAllLines(PeerState peer) {
    return TraceRules.areIn(peer.rules())
        && peer.rules().relation(BOM) instanceof Relation bom
        && TraceRules.ownRulesForLines(peer.rules()).equals(bom.rules())
        && RemoteConditions.enablingLines(peer.rules()).isEmpty()
        && LocalQueries.canList(peer.facts(), bom);
  }

  private Set<List<Value>> linesOnlyIn(PeerState one, PeerState other) {
    Set<List<Value>> lines = new HashSet<>();
    unlessRulesFail(() -> one.forEach(BOM, _ -> {}, row -> lines.add(lineOf(row))));
    other.forEach(BOM, _ -> {}, row -> lines.remove(lineOf(row)));
    return lines;
  }

  private RowSorter touchedAssemblies() {
    RowSorter assemblies = write.staged.newSorter();
    if (write.changesRules()) {
      listAssemblies(assemblies);
    }
    for (Input input : inputs()) {
      String table = input.relation();
      if (write.staged.changes(table) && input.column() == AuditInputs.ANY_PART) {
        listAssemblies(assemblies);
      } else if (write.staged.changes(table)) {
        for (RowCursor rows : List.of(write.staged.added(table), write.staged.removed(table))) {
          while (rows.next()) {
            assemblies.add(new Value[] {rows.row()[input.column()]}, null);
          }
        }
      }
    }
    return assemblies;
  }

  /** Each has the relations of other peers that are taken to hold. */
  private List<Set<String>> suppositions() {
    Set<String> enabling = RemoteConditions.enablingLines(write.before.rules());
    return enabling.isEmpty() ? List.of(enabling) : List.of(Set.of(), enabling);
  }

  /** A test that is first made after the write may fail, so it keeps no line on the bill. */
  private Set<List<Value>> lostLinesOf(Value assembly, Set<String> holding) {
    Set<Row> held = new HashSet<>();
    Set<List<Value>> lines =
        derivedLinesOf(
            assembly,
            (relation, call) -> {
              if (holding.contains(relation)) {
                held.add(call);
              }
              return held.contains(call);
            });
    if (!lines.isEmpty()) {
      lines.removeAll(linesOf(write.after, assembly, (_, call) -> held.contains(call)));
    }
    return lines;
  }

  /** The rules can be asked only by assembly, so a part's uses are found among these. */
  RowCursor all() {
    if (inputs().isEmpty()) {
      return RowCursor.empty();
    }
    if (all == null) {
      RowSorter lines = write.staged.newSorter();
      RowSorter assemblies = write.staged.newSorter();
      if (comparesWholeBills()) {
        unlessRulesFail(
            () ->
                write.before.forEach(BOM, _ -> {}, row -> lines.add(Arrays.copyOf(row, 3), null)));
      } else {
        listAssemblies(assemblies);
      }
      for (RowCursor rows = assemblies.sorted(); rows.next(); ) {
        if (!rows.isRepeat()) {
          for (Set<String> holding : suppositions()) {
            derivedLinesOf(rows.row()[0], (relation, _) -> holding.contains(relation))
                .forEach(line -> lines.add(line.toArray(Value.NONE), null));
          }
        }
      }
      all = lines;
    }
    return all.sorted();
  }

  /** Those of {@code bom} count only if a rule reads them, or rows that name no assembly. */
  private void listAssemblies(RowSorter assemblies) {
    AuditInputs rules = AuditInputs.of(write.before.rules());
    rules.namedByRulesForLines().forEach(name -> assemblies.add(new Value[] {name}, null));
    if (rules.computesAssemblies()) {
      listParts(part -> assemblies.add(new Value[] {part}, null));
    }
    boolean isAny =
        rules.derivesLinesFromBills()
            || rules.computesAssemblies()
            || inputs().stream().anyMatch(input -> input.column() == AuditInputs.ANY_PART);
    for (Input input : inputs()) {
      if (input.column() != AuditInputs.ANY_PART && (isAny || !input.relation().equals(BOM))) {
        write
            .before
            .names(input.relation(), input.column())
            .search(_ -> true, assembly -> assemblies.add(new Value[] {assembly}, null));
      }
    }
  }

  private void listParts(Consumer<Value> action) {
    for (String table : List.of("part", PRODUCT, RAW, SHIPMENT, LOT_INPUT)) {
      if (write.before.hasRules(table)) {
        unlessRulesFail(() -> write.before.forEach(table, _ -> {}, row -> action.accept(row[0])));
      } else if (StandardTables.fits(write.before.rules(), table)) {
        write.before.names(table, 0).search(_ -> true, action);
      }
    }
    write.before.names(BOM, 1).search(_ -> true, action);
  }

  private Set<List<Value>> derivedLinesOf(Value assembly, BiPredicate<String, Row> holds) {
    Set<List<Value>> lines = new HashSet<>();
    unlessRulesFail(() -> lines.addAll(linesOf(write.before, assembly, holds)));
    write.before.forEach(BOM, 0, assembly, stored -> lines.remove(lineOf(stored.row())));
    return lines;
  }

  /** Rules that fail have given no lines, and it must be possible to replace them. */
  private void unlessRulesFail(Runnable asking) {
    try {
      asking.run();
    } catch (PeerState.UnansweredException e) {
      if (!write.changesRules()) {
        throw e;
      }
    }
  }

  private static Set<List<Value>> linesOf(
      PeerState peer, Value assembly, BiPredicate<String, Row> holds) {
    Set<List<Value>> lines = new HashSet<>();
    peer.ask(peer.facts(), TraceRules.BILL_LINE, 0, assembly, holds)
        .rows()
        .forEach(row -> lines.add(lineOf(row)));
    return lines;
  }

  private static List<Value> lineOf(Value[] row) {
    return List.of(row[0], row[1], row[2]);
  }
}
