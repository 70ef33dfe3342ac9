package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.gate.AuditInputs.Input;
import org.peerlog.supply.rules.TraceRules;

/**
 * The lines that a member's own rules give its bills before a write, as (assembly, part, supplier).
 * Under the standard rules it reads nothing.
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
        && (write.changesRules()
            || inputs().stream().anyMatch(input -> write.staged.changes(input.relation())));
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

  private void findLost(Consumer<Value[]> action) {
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
    for (RowCursor rows = assemblies.sorted(); rows.next(); ) {
      if (!rows.isRepeat()) {
        Set<List<Value>> lines = derivedLinesOf(rows.row()[0]);
        if (!lines.isEmpty()) {
          lines.removeAll(linesOf(write.after, rows.row()[0]));
          lines.forEach(line -> action.accept(line.toArray(Value.NONE)));
        }
      }
    }
  }

  /** The rules can be asked only by assembly, so a part's uses are found among these. */
  RowCursor all() {
    if (inputs().isEmpty()) {
      return RowCursor.empty();
    }
    if (all == null) {
      RowSorter lines = write.staged.newSorter();
      RowSorter assemblies = write.staged.newSorter();
      listAssemblies(assemblies);
      for (RowCursor rows = assemblies.sorted(); rows.next(); ) {
        if (!rows.isRepeat()) {
          derivedLinesOf(rows.row()[0]).forEach(line -> lines.add(line.toArray(Value.NONE), null));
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
    boolean isAny =
        rules.derivesLinesFromBills()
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

  private Set<List<Value>> derivedLinesOf(Value assembly) {
    Set<List<Value>> lines = formerLinesOf(assembly);
    write.before.forEach(BOM, 0, assembly, stored -> lines.remove(lineOf(stored.row())));
    return lines;
  }

  /** Rules that fail have given no lines, and it must be possible to replace them. */
  private Set<List<Value>> formerLinesOf(Value assembly) {
    try {
      return linesOf(write.before, assembly);
    } catch (PeerState.UnansweredException e) {
      if (!write.changesRules()) {
        throw e;
      }
      return new HashSet<>();
    }
  }

  private static Set<List<Value>> linesOf(PeerState peer, Value assembly) {
    Set<List<Value>> lines = new HashSet<>();
    peer.ask(peer.facts(), TraceRules.BILL_LINE, 0, assembly)
        .rows()
        .forEach(row -> lines.add(lineOf(row)));
    return lines;
  }

  private static List<Value> lineOf(Value[] row) {
    return List.of(row[0], row[1], row[2]);
  }
}
