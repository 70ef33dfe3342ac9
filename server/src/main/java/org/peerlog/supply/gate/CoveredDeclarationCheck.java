package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.DECLARATION;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Unless withdrawals are allowed, refuses a write that drops a part's last declaration for a topic,
 * or whose mapping leaves it out, if the part stays, under any spelling, and {@code *} would cover
 * it.
 */
final class CoveredDeclarationCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of(DECLARATION, BOM);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (write.request.options().allowsWithdrawals()
        || !write.staged.relations().contains(DECLARATION)) {
      return;
    }
    Set<List<Value>> stars = new HashSet<>();
    write.after.forEach(
        DECLARATION,
        0,
        TraceTable.ANY,
        star ->
            Fuel.spend(
                1,
                stars.add(List.of(star.row()[1], TraceTable.keyOf(star.row()[2])))
                    ? RowMemory.bytesOf(star.row())
                    : 0));
    if (!stars.isEmpty()) {
      new Run(write, KnownParts.after(write, TraceTable.DECLARATION), stars, notes).checkAll();
    }
  }

  /**
   * @param stars the maker and the topic's key of each declaration for {@code *}
   */
  private record Run(Proposal write, KnownParts known, Set<List<Value>> stars, LoadNotes notes) {
    void checkAll() {
      RowSorter lost = lostRows();
      var names = LookAlikes.bySkeleton(write.staged);
      for (var each = new KeyGroups(lost.sorted(), 3); each.hasNext(); ) {
        StagedRow row = each.takeFirst();
        Value part = row.row()[0];
        if (!part.equals(TraceTable.ANY) && !hasAnother(part, row.row())) {
          if (isCovered(part, row.row())) {
            refuse(row, part);
          } else {
            names.add(part, null);
          }
        }
      }
      names.offer(known::search);
      RowSorter twins = names.pairs(RespeltParts::areTwins);
      if (!names.isEmpty()) {
        RenumberedParts.forEachPair(
            write, (buyers, makers) -> twins.add(new Value[] {buyers, makers}, null));
      }
      var rows = new KeyGroups(lost.sorted());
      var before = KnownParts.before(write, TraceTable.DECLARATION);
      for (var pairs = new KeyGroups(twins.sorted()); pairs.hasNext(); ) {
        List<StagedRow> ofPart = rows.take(pairs.key());
        List<Value> others =
            pairs.take(pairs.key()).stream().map(pair -> pair.row()[1]).distinct().toList();
        for (StagedRow row : ofPart) {
          others.stream()
              .filter(
                  twin ->
                      row.origin() != null
                          || before
                              .reach(twin, row.row()[1])
                              .isBelow(known.reach(twin, row.row()[1])))
              .filter(twin -> !hasAnother(twin, row.row()) && isCovered(twin, row.row()))
              .findFirst()
              .ifPresent(twin -> refuse(row, twin));
        }
      }
    }

    /** As (part, maker, topic's key, topic). One that a mapping left out has its file's origin. */
    private RowSorter lostRows() {
      RowSorter lost = write.staged.newSorter();
      for (RowCursor rows = write.staged.removed(DECLARATION); rows.next(); ) {
        Value[] row = rows.row();
        lost.add(new Value[] {row[0], row[1], TraceTable.keyOf(row[2]), row[2]}, null);
      }
      List<Section> sections = write.request.sections();
      for (int place = 0; place < sections.size(); place++) {
        for (String entry :
            sections
                .get(place)
                .options()
                .getOrDefault(SectionOptions.LEFT_OUT_DECLARATIONS, "")
                .split("\t", -1)) {
          List<Value> row = Stream.of(entry.split("\n", -1)).<Value>map(Value::of).toList();
          if (row.size() == 3) {
            lost.add(
                new Value[] {row.get(0), row.get(1), TraceTable.keyOf(row.get(2)), row.get(2)},
                new Origin(place, 0));
          }
        }
      }
      return lost;
    }

    private boolean hasAnother(Value part, Value[] lost) {
      Value self = write.request.self();
      return write.after.has(
          DECLARATION,
          0,
          part,
          row ->
              (row[1].equals(lost[1]) || row[1].equals(self) || lost[1].equals(self))
                  && TraceTable.keyOf(row[2]).equals(lost[2]));
    }

    private boolean isCovered(Value part, Value[] lost) {
      List<Value> makers = new ArrayList<>(List.of(lost[1]));
      if (lost[1].equals(write.request.self())) {
        makers.addAll(known.suppliersOf(part));
      }
      return makers.stream()
          .anyMatch(
              maker ->
                  stars.contains(List.of(maker, lost[2])) && known.reach(part, maker).isReached());
    }

    private void refuse(StagedRow lost, Value part) {
      boolean isLeftOut = lost.origin() != null;
      notes.needs("allow_withdrawals");
      notes.problem(
          isLeftOut ? lost.origin() : write.request.firstSectionOf(DECLARATION),
          "%s the declaration of %s for \"%s\", and the one for * would then cover %s; %s"
              .formatted(
                  isLeftOut ? "the mapping leaves out" : "this would drop",
                  write.quote(lost.row()[3], lost.origin()),
                  write.quote(lost.row()[0], lost.origin()),
                  part.equals(lost.row()[0]) ? "that part" : write.quote(part),
                  isLeftOut
                      ? "take such lines, also expired ones, or if they never held, list their"
                          + " value in not_withdrawn"
                      : "keep it, even after it has expired, until the part has a new one"));
    }
  }
}
