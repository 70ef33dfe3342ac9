package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.peerlog.feed.Identifiers;
import org.peerlog.feed.SectionOptions;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.Section;
import org.peerlog.value.Value;

/**
 * Refuses a file of bills that looks cut short, unless removals are allowed. Unlike the {@link
 * RemovalGuard} it guards a small relation too, so it counts only what ordinary nights seldom lose:
 * lines that nothing replaces, of assemblies that are still in use.
 *
 * <p>One such line is enough if the file breaks off inside that very bill.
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
    if (!refuseLargeLoss(write, notes)) {
      refuseBrokenOffBills(write, notes);
    }
  }

  private static void refuseBrokenOffBills(Proposal write, LoadNotes notes) {
    List<Section> sections = write.request.sections();
    for (int place = 0; place < sections.size(); place++) {
      if (sections.get(place).options().get(SectionOptions.ENDS_INSIDE) instanceof String number
          && countLines(write.after, number) < countLines(write.before, number)) {
        notes.needs("allow_removals");
        notes.problem(
            new Origin(place, 0),
            ("it ends with no line break, inside the bill of %s, which would lose lines; the file"
                    + " may have been cut short. If it is whole, end its last line")
                .formatted(number));
      }
    }
  }

  private static long countLines(PeerState peer, String assembly) {
    var lines = new LongAdder();
    peer.forEach(BOM, 0, Value.of(Identifiers.normalized(assembly)), _ -> lines.increment());
    return lines.sum();
  }

  private static boolean refuseLargeLoss(Proposal write, LoadNotes notes) {
    Comparison.Counts counts = write.staged.counts(BOM);
    long stored = counts.stored().orElse(0);
    long allowed = Math.max(FEWEST_LINES - 1, stored / 10);
    if (counts.dropped() - counts.added() <= allowed) {
      return false;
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
    return lost > allowed;
  }
}
