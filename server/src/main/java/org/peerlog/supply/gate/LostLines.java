package org.peerlog.supply.gate;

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
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.rules.TraceRules;

/**
 * The lines that have left a peer's bills, by their part. Recalls still come to those. {@link
 * BillHistory} keeps them by their assembly, in a table with one index, so each also gets the row
 * {@code (part, " left", supplier)} there.
 *
 * @param kept has those rows; null if no line counts
 * @param formerBills those before a write that takes lines away, whose rows are yet to be written.
 *     So a line that stays may be given too
 */
record LostLines(@Nullable PeerState kept, @Nullable PeerState formerBills) {
  static final LostLines NONE = new LostLines(null, null);

  private static final String KEPT = "lot_spelling";
  private static final Value LEFT = Value.of(" left");

  /** Writes the rows. {@link BillHistory} drops them with its own. */
  static final class Keeper implements GateCheck {
    @Override
    public List<String> tables() {
      return List.of(BOM);
    }

    @Override
    public void check(Proposal write, LoadNotes notes) {
      if (!losesLines(write) || !areKeptIn(write.after)) {
        return;
      }
      for (RowCursor rows = write.staged.removed(BOM); rows.next(); ) {
        Value[] line = rows.row();
        Value[] key = {line[0], line[1], line[2]};
        if (write.after.find(BOM, List.of(0, 1, 2), key, _ -> true) == null) {
          write.history.add(KEPT, line[1], LEFT, line[2]);
        }
      }
    }
  }

  static LostLines before(Proposal write) {
    return areKeptIn(write.before) ? new LostLines(write.before, null) : NONE;
  }

  static LostLines after(Proposal write) {
    return areKeptIn(write.after)
        ? new LostLines(write.after, losesLines(write) ? write.before : null)
        : NONE;
  }

  private static boolean losesLines(Proposal write) {
    return write.staged.changes(BOM)
        && TraceRules.areIn(write.before.rules())
        && write.staged.removed(BOM).next();
  }

  private static boolean areKeptIn(PeerState peer) {
    return TraceRules.areIn(peer.rules()) && (peer.hasRows(LOT_INPUT) || peer.hasRows(SHIPMENT));
  }

  Set<Value> suppliersOf(Value part) {
    Set<Value> suppliers = new LinkedHashSet<>();
    if (formerBills instanceof PeerState bills) {
      suppliers.addAll(bills.valuesBeside(BOM, 1, part, 2));
      suppliers.removeIf( // A derived line is not kept.
          each -> bills.find(BOM, List.of(1, 2), new Value[] {part, each}, _ -> true) == null);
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
    if (formerBills != null) {
      formerBills.names(BOM, 1).search(mayBegin, action);
    }
    if (kept != null) {
      kept.names(KEPT, 0).search(mayBegin, action);
    }
  }
}
