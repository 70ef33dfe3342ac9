package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;

import java.util.List;
import org.peerlog.store.load.Comparison;
import org.peerlog.value.Value;

/**
 * Refuses a file of bills that looks cut short, unless removals are allowed. Unlike the {@link
 * RemovalGuard} it guards a small relation too, so it counts only what ordinary nights seldom lose:
 * lines that nothing replaces, of assemblies that are still in use.
 */
final class ShortBillCheck implements GateCheck {
  private static final int FEWEST_LINES = 10;

  @Override
  public List<String> tables() {
    return List.of(BOM);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (write.request.allowsRemovals()
        || write.request.firstSectionOf(BOM) == null
        || RemovalGuard.refuses(write.request, write.staged, BOM)) {
      return;
    }
    Comparison.Counts counts = write.staged.counts(BOM);
    long stored = counts.stored().orElse(0);
    long allowed = Math.max(FEWEST_LINES - 1, stored / 10);
    if (counts.dropped() - counts.added() <= allowed) {
      return;
    }
    long lost = -counts.added();
    for (var bills = new KeyGroups(write.staged.removed(BOM)); bills.hasNext(); ) {
      Value assembly = bills.peek()[0];
      long lines = bills.skip();
      lost += write.after.isInUse(assembly) ? lines : 0;
    }
    if (lost > allowed) {
      notes.needs("allow_removals");
      notes.problem(
          write.request.firstSectionOf(BOM),
          ("this would take %d of the %d rows of bom out of bills that are still in use, which is"
                  + " over a tenth; the file may have been cut short")
              .formatted(lost, stored));
    }
  }
}
