package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Refuses a file of bills that looks cut short, unless removals are allowed. Unlike the {@link
 * RemovalGuard} it guards a small relation too, so it counts only what ordinary nights seldom lose:
 * lines that nothing replaces, of assemblies that are still in use.
 *
 * <p>One line is enough, whatever is added, if the file breaks off where that bill could have gone
 * on.
 */
final class ShortBillCheck implements GateCheck {
  private static final int ASSEMBLY_AND_PART = 2;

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
      if (brokenOffBill(write, sections.get(place)) instanceof Object assembly) {
        notes.needs("allow_removals");
        notes.problem(
            new Origin(place, 0),
            ("it ends with no line break, inside the bill of %s, which would lose lines; the file"
                    + " may have been cut short. If it is whole, end its last line")
                .formatted(assembly));
      }
    }
  }

  /**
   * An assembly that loses a line which the rest of the file might have had, as it may be shown.
   */
  private static @Nullable Object brokenOffBill(Proposal write, Section end) {
    if (!(end.options().get(SectionOptions.ENDS_INSIDE) instanceof String number)) {
      return null;
    }
    Value last = Value.of(Identifiers.normalized(number));
    Value other = null;
    var staying = new KeyGroups(changesOfSupplier(write, end), ASSEMBLY_AND_PART);
    var lines = new KeyGroups(write.after.all(BOM), UploadedUnits.KEY);
    var bills = new KeyGroups(write.after.all(BOM));
    for (RowCursor removed = write.staged.removed(BOM); removed.next(); ) {
      if (!lines.has(removed.sortKey(UploadedUnits.KEY))
          && !staying.has(removed.sortKey(ASSEMBLY_AND_PART))) {
        if (removed.row()[0].equals(last)) {
          return number;
        }
        other = bills.has(removed.sortKey(1)) ? removed.row()[0] : other;
      }
    }
    if (mayReplaceALongerBill(write, last)) {
      return number;
    }
    if (emptiedPurchase(write) instanceof Value bought) {
      return write.quote(bought);
    }
    return other == null || isGrouped(write, end) ? null : write.quote(other);
  }

  /** A non-member's assembly that loses its whole bill is no finding, as one of the peer's is. */
  private static @Nullable Value emptiedPurchase(Proposal write) {
    var bills = new KeyGroups(write.after.all(BOM));
    for (var removed = new KeyGroups(write.staged.removed(BOM)); removed.hasNext(); ) {
      boolean keepsABill = bills.has(removed.key());
      Value assembly = removed.takeFirst().row()[0];
      if (!keepsABill
          && write.after.has(BOM, 1, assembly, use -> write.after.has(OUTSIDE, use[2]))) {
        return assembly;
      }
    }
    return null;
  }

  /**
   * Whether a new bill may be one that goes whole, under another number: it is shorter, and has one
   * of its parts, or nothing but its unfinished line.
   */
  private static boolean mayReplaceALongerBill(Proposal write, Value assembly) {
    if (write.before.has(BOM, assembly)) {
      return false;
    }
    Set<Value> parts = new HashSet<>();
    var memory = new RowMemory();
    long[] lines = {0};
    write.after.forEach(
        BOM,
        0,
        assembly,
        line -> {
          parts.add(line.row()[1]);
          memory.hold(++lines[0] * RowMemory.bytesOf(line.row()));
        });
    var bills = new KeyGroups(write.after.all(BOM));
    var removed = new KeyGroups(write.staged.removed(BOM));
    for (RowCursor each = write.staged.removed(BOM); each.next(); ) {
      byte[] key = each.sortKey(1);
      if ((lines[0] == 1 || parts.contains(each.row()[1]))
          && !bills.has(key)
          && removed.has(key)
          && removed.skip() > lines[0]) {
        return true;
      }
    }
    return false;
  }

  /**
   * New lines whose part has no fewer suppliers in its bill than before. The part of the file's
   * last line is not among them, since the cut may be in that line, or just before its second
   * source.
   */
  private static RowCursor changesOfSupplier(Proposal write, Section end) {
    List<Value> unfinished = List.of();
    long lastLine = 0;
    for (RowCursor lines = write.staged.given(BOM); lines.next(); ) {
      if (lines.origin() instanceof Origin(int section, long line)
          && line > lastLine
          && write.request.sections().get(section).source().equals(end.source())) {
        lastLine = line;
        unfinished = List.of(lines.row()[0], lines.row()[1]);
      }
    }
    RowSorter changes = write.staged.newSorter();
    var removed = new KeyGroups(write.staged.removed(BOM), ASSEMBLY_AND_PART);
    for (var added = new KeyGroups(write.staged.added(BOM), ASSEMBLY_AND_PART); added.hasNext(); ) {
      Value[] pair = {added.peek()[0], added.peek()[1]};
      long lost = removed.has(added.key()) ? removed.skip() : 0;
      if (added.skip() >= lost && lost > 0 && !List.of(pair).equals(unfinished)) {
        changes.add(pair, null);
      }
    }
    return changes.sorted();
  }

  /** Whether the section's file finishes each bill before it begins the next. */
  private static boolean isGrouped(Proposal write, Section end) {
    if (end.options().containsKey(SectionOptions.INDENTED)) {
      return true;
    }
    RowSorter inFileOrder = write.staged.newSorter();
    long bills = 0;
    Value last = null;
    for (RowCursor lines = write.staged.given(BOM); lines.next(); ) {
      if (lines.origin() instanceof Origin(int section, long line)
          && line > 0
          && write.request.sections().get(section).source().equals(end.source())) {
        bills += lines.row()[0].equals(last) ? 0 : 1;
        last = lines.row()[0];
        inFileOrder.add(new Value[] {Value.of(line), last}, null);
      }
    }
    long runs = 0;
    last = null;
    for (RowCursor lines = inFileOrder.sorted(); lines.next(); last = lines.row()[1]) {
      runs += lines.row()[1].equals(last) ? 0 : 1;
    }
    return runs == bills;
  }

  /** Of all the bills in use together. */
  private static long netLoss(Proposal write) {
    long lost = -write.staged.counts(BOM).added();
    for (var bills = new KeyGroups(write.staged.removed(BOM)); bills.hasNext(); ) {
      Value assembly = bills.peek()[0];
      long lines = bills.skip();
      lost += write.after.isInUse(assembly) ? lines : 0;
    }
    return lost;
  }

  /**
   * Such a bill can still pass, so another's new line makes up only for a part that it still holds.
   */
  private static long lossOfShortenedBills(Proposal write) {
    RowSorter gone = write.staged.newSorter();
    var memory = new RowMemory();
    var changed = new KeyGroups(write.staged.added(BOM), ASSEMBLY_AND_PART);
    var bills = new KeyGroups(write.after.all(BOM));
    for (RowCursor removed = write.staged.removed(BOM); removed.next(); ) {
      Value[] line = removed.row();
      if (bills.has(removed.sortKey(1))
          && !changed.has(removed.sortKey(ASSEMBLY_AND_PART))
          && !movesIntoASubAssembly(write, line, memory)) {
        gone.add(line, null);
      }
    }
    long lost = 0;
    var added = new KeyGroups(write.staged.added(BOM));
    for (var shortened = new KeyGroups(gone.sorted()); shortened.hasNext(); ) {
      long gained = added.has(shortened.key()) ? added.skip() : 0;
      lost += Math.max(0, shortened.skip() - gained);
    }
    return lost;
  }

  /** Whether the part of a removed line has a new one, in a bill that its assembly reaches. */
  private static boolean movesIntoASubAssembly(Proposal write, Value[] line, RowMemory memory) {
    Set<Value> above = new HashSet<>();
    var next = new ArrayDeque<Value>();
    Consumer<StagedRow> climb =
        use -> {
          if (above.add(use.row()[0])) {
            memory.hold(above.size() * RowMemory.bytesOf(line));
            next.add(use.row()[0]);
          }
        };
    var _ =
        write.after.find(
            BOM,
            1,
            line[1],
            use -> {
              if (use.origin() != null) {
                climb.accept(use);
              }
              return use.origin() == null; // New lines come first.
            });
    while (!above.contains(line[0]) && next.poll() instanceof Value assembly) {
      write.after.forEach(
          BOM,
          1,
          assembly,
          use -> {
            if (!write.request.isAnotherMember(use.row()[2])) {
              climb.accept(use);
            }
          });
    }
    return above.contains(line[0]);
  }

  private static boolean refuseLargeLoss(Proposal write, LoadNotes notes) {
    Comparison.Counts counts = write.staged.counts(BOM);
    long stored = counts.stored().orElse(0);
    long allowed = RemovalGuard.usualLoss(stored);
    long lost =
        counts.dropped() <= allowed ? 0 : Math.max(netLoss(write), lossOfShortenedBills(write));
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
