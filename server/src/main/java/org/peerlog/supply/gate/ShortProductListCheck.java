package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.List;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.RowCursor;

/**
 * Refuses a list of products that looks cut short, unless removals are allowed. A portfolio passes
 * over what the list has lost, so like the {@link ShortBillCheck} it guards a small relation too.
 * It counts only the products that the peer's other tables keep.
 */
final class ShortProductListCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of(PRODUCT);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (write.request.allowsRemovals()
        || write.request.firstSectionOf(PRODUCT) == null
        || RemovalGuard.refuses(write.request, write.staged, PRODUCT)) {
      return;
    }
    Comparison.Counts counts = write.staged.counts(PRODUCT);
    long stored = counts.stored().orElse(0);
    long allowed = RemovalGuard.usualLoss(stored);
    if (counts.dropped() - counts.added() <= allowed) {
      return;
    }
    long lost = -counts.added();
    for (RowCursor removed = write.staged.removed(PRODUCT); removed.next(); ) {
      Value product = removed.row()[0];
      lost += write.after.has(PART, product) || write.after.has(BOM, product) ? 1 : 0;
    }
    if (lost > allowed) {
      notes.needs("allow_removals");
      notes.problem(
          write.request.firstSectionOf(PRODUCT),
          ("this would take %d of the %d products out of the portfolio, which is over a tenth,"
                  + " though they keep their parts or bills; the file may have been cut short")
              .formatted(lost, stored));
    }
  }
}
