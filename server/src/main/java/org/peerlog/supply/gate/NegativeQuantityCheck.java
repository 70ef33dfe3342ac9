package org.peerlog.supply.gate;

import java.util.List;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;

/** Warns of a new line with a negative quantity, whichever checks are skipped. */
final class NegativeQuantityCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    int quantity = StandardTables.quantityColumn(write.after.rules());
    for (RowCursor added = write.staged.added(StandardTables.BOM); quantity > 0 && added.next(); ) {
      if (added.row()[quantity] instanceof Numeric number && number.compareTo(Value.of(0)) < 0) {
        notes.warning(
            added,
            "the quantity %s is negative, so the part and all inside it get no total"
                .formatted(number));
      }
    }
  }
}
