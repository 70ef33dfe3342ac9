package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.BillHistory.KEPT;
import static org.peerlog.supply.gate.BillHistory.LEFT;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;

/**
 * The lines that have left a peer's bills, by their part, from the rows that {@link BillHistory}
 * writes. Recalls still come to those.
 *
 * @param kept has those rows; null if no line counts
 * @param losing a write whose rows are yet to be written. A line that stays may be given too
 */
record LostLines(@Nullable PeerState kept, @Nullable Proposal losing) {
  static final LostLines NONE = new LostLines(null, null);

  static LostLines before(Proposal write) {
    return TraceRules.areIn(write.before.rules()) ? new LostLines(write.before, null) : NONE;
  }

  static LostLines after(Proposal write) {
    return TraceRules.areIn(write.after.rules())
        ? new LostLines(write.after, losesLines(write) ? write : null)
        : NONE;
  }

  private static boolean losesLines(Proposal write) {
    return TraceRules.areIn(write.before.rules())
        && (write.staged.removed(BOM).next() || write.derivedLines.mayChange());
  }

  /** Otherwise only the lots that its customers trace have them, and there may be none. */
  boolean areInOwnLots() {
    return kept != null && (kept.hasRows(LOT_INPUT) || kept.hasRows(SHIPMENT));
  }

  Set<Value> suppliersOf(Value part) {
    Set<Value> suppliers = new LinkedHashSet<>();
    if (losing != null) {
      suppliers.addAll(losing.before.valuesBeside(BOM, 1, part, 2));
      suppliers.addAll(losing.derivedLines.lostSuppliers().getOrDefault(part, Set.of()));
    }
    if (kept != null) {
      var _ =
          kept.find(
              KEPT,
              List.of(0, 1),
              new Value[] {part, LEFT},
              each -> {
                suppliers.add(each.row()[2]);
                return false;
              });
    }
    return suppliers;
  }

  /** Gives their parts, among other names. */
  void search(Predicate<String> mayBegin, Consumer<Value> action) {
    if (losing != null) {
      losing.before.names(BOM, 1).search(mayBegin, action);
      losing.derivedLines.lostSuppliers().keySet().stream()
          .filter(part -> mayBegin.test(part.toString()))
          .forEach(action);
    }
    if (kept != null) {
      kept.names(KEPT, 0).search(mayBegin, action);
    }
  }
}
