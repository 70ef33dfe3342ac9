package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.rules.StandardRelease;

/**
 * Remembers the bills that {@code POST /facts} has saved under an assembly that no audit reaches.
 * They came no later than the peer's first parts, and the next write may list the rest. If none
 * does, the name was a mistake, and the peer's status says so until it is mended.
 */
public final class StrayBills {
  private static final String TABLE = "stray_assembly";
  private static final int MOST_NAMED = 5;

  private StrayBills() {}

  static void note(Proposal write, Value assembly) {
    if (write.request.options().way() == WayIn.FACTS && isKeptIn(write.after.rules())) {
      write.history.add(TABLE, assembly);
    }
  }

  static void forgetListed(Proposal write) {
    if (write.staged.changes(PART) && isKeptIn(write.after.rules()) && write.after.hasRows(TABLE)) {
      for (RowCursor parts = write.staged.added(PART); parts.next(); ) {
        if (write.after.has(TABLE, parts.row()[0])) {
          write.history.remove(TABLE, parts.row()[0]);
        }
      }
    }
  }

  /** The first few of those assemblies that still have lines, and are neither listed nor used. */
  public static List<Value> in(Snapshot facts) {
    List<Value> strays = new ArrayList<>();
    if (!isKeptIn(facts.program())) {
      return strays;
    }
    Index all = requireNonNull(FactRows.declaration(facts.program(), TABLE)).indexes().getFirst();
    for (Page page = facts.read(all, Value.NONE); ; page = page.rest().get()) {
      for (int row = 0; row < page.rows() && strays.size() < MOST_NAMED; row++) {
        Value name = page.cells()[row];
        if (has(facts, BOM, 0, name)
            && !has(facts, PART, 0, name)
            && !has(facts, PRODUCT, 0, name)
            && !has(facts, BOM, 1, name)) {
          strays.add(name);
        }
      }
      if (page.rest() == null || strays.size() == MOST_NAMED) {
        return strays;
      }
    }
  }

  private static boolean has(Snapshot facts, String table, int column, Value value) {
    return FactRows.declaration(facts.program(), table) instanceof Declaration declared
        && declared.indexes().stream()
            .filter(index -> index.columns().getFirst() == column)
            .limit(1)
            .anyMatch(index -> facts.read(index, new Value[] {value}).rows() > 0);
  }

  private static boolean isKeptIn(Program rules) {
    return StandardRelease.storesStrayBills(rules);
  }
}
