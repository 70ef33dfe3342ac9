package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.SectionOptions;
import org.peerlog.supply.gate.KnownParts.Reach;
import org.peerlog.supply.gate.TraceSubjects.Subject;

/**
 * Refuses a write that leaves a table's rows under one number, while walks come to their part under
 * another: a <i>twin</i>, which is like it as a revoked part's number may be, or which a table of
 * parts gives it. The twin may have the same rows instead.
 */
final class RespeltParts {
  private static final Value REFUSED = Value.of("");

  private final Proposal write;
  private final TraceTable table;
  private final LoadNotes notes;
  private final TraceSubjects subjects;
  private final KnownParts before;
  private final KnownParts after;

  /** The rows (part, maker) that the write adds or moves. */
  private final RowSorter moved;

  private final LookAlikes spellings;

  /** The rows (part, maker, warning) that match nothing, so that a slip of the hand counts too. */
  private final RowSorter unknown;

  private final LookAlikes slips;

  RespeltParts(Proposal write, TraceTable table, LoadNotes notes) {
    this.write = write;
    this.table = table;
    this.notes = notes;
    subjects = new TraceSubjects(write, table);
    before = KnownParts.before(write, table);
    after = KnownParts.after(write, table);
    moved = write.staged.newSorter();
    unknown = write.staged.newSorter();
    spellings = LookAlikes.bySkeleton(write.staged);
    slips = LookAlikes.bySlips(write.staged);
  }

  void addKnown(Subject subject, Reach reach) {
    if (reach == Reach.SHIPPED
        && subject.isNew()
        && !write.before.has(StandardTables.SHIPMENT, subject.part())) {
      return; // The shipment is judged, and refused if it has a twin.
    }
    if (reach != Reach.CURRENT || !subject.isNew()) {
      moved.add(new Value[] {subject.part(), subject.maker()}, subject.origin());
      if (reach != Reach.CURRENT || write.staged.removed(BOM).next()) {
        spellings.add(subject.part(), null);
      }
    }
  }

  /** It is refused if it nearly matches, and otherwise gets the warning. */
  void addUnknown(Subject subject, String warning) {
    unknown.add(new Value[] {subject.part(), subject.maker(), Value.of(warning)}, subject.origin());
    slips.add(subject.part(), null);
  }

  /** It is refused, with the number that may be meant. */
  void addUnreached(Subject subject) {
    addUnknown(subject, REFUSED.toString());
  }

  boolean usesTableOfParts() {
    return write.request.sections().stream()
        .anyMatch(section -> section.options().containsKey(SectionOptions.RENUMBERED));
  }

  void refuseTwins() {
    judgeUnknown();
    if (table == TraceTable.LOT_INPUT) {
      judgeInputs();
    }
    var added = new KeyGroups(moved.sorted());
    for (var pairs = new KeyGroups(twins().sorted()); pairs.hasNext(); ) {
      byte[] key = pairs.key();
      Value part = pairs.peek()[0];
      List<Value> twins = pairs.take(key).stream().map(pair -> pair.row()[1]).distinct().toList();
      List<StagedRow> given = added.take(key);
      for (Value maker : subjects.makersOf(part)) {
        StagedRow row =
            given.stream().filter(each -> each.row()[1].equals(maker)).findFirst().orElse(null);
        var subject = new Subject(part, maker, row == null ? null : row.origin());
        twins.stream()
            .filter(twin -> takesItsPlace(subject, twin) && !hasTheSameRows(subject, twin))
            .findFirst()
            .ifPresent(twin -> refuse(subject, twin));
      }
    }
  }

  /** The rows (part, twin), whichever of the two the write has moved. */
  private RowSorter twins() {
    spellings.offer(after::search);
    RowSorter pairs = spellings.pairs(RespeltParts::areTwins);
    if (table != TraceTable.SHIPMENT && write.before.hasRows(table.relation)) {
      var placed = LookAlikes.bySkeleton(write.staged);
      subjects.forEachPlaced(part -> placed.add(part, null));
      placed.offer(write.after.names(table.relation, table.part));
      for (RowCursor found = placed.pairs(RespeltParts::areTwins).sorted(); found.next(); ) {
        pairs.add(new Value[] {found.row()[1], found.row()[0]}, null);
      }
    }
    RenumberedParts.forEachPair(
        write, (buyers, makers) -> pairs.add(new Value[] {buyers, makers}, null));
    return pairs;
  }

  static boolean areTwins(String one, String other) {
    return !one.equals(other) && TouchedParts.mayBeOne(one, other);
  }

  private boolean takesItsPlace(Subject subject, Value twin) {
    Reach reach = after.reach(subject.part(), subject.maker());
    if (table == TraceTable.SHIPMENT && !subject.isNew()) {
      return false;
    }
    if (!reach.isReached()
        && (subject.isNew()
            || subject.maker().equals(write.request.self())
            || table != TraceTable.NOTICE)) {
      return false; // It has been judged as that.
    }
    return (isShadowed(after, subject, twin)
            && (subject.isNew() || !isShadowed(before, subject, twin)))
        || write.after.find(BOM, 1, twin, line -> replaces(line, subject)) != null;
  }

  /** Earlier lots hold a twin that has left the bills, whatever the lists say. */
  private static boolean isShadowed(KnownParts known, Subject subject, Value twin) {
    Reach reach = known.reach(subject.part(), subject.maker());
    Reach ofTwin = known.reach(twin, subject.maker());
    return (ofTwin.isReached() && reach.isBelow(ofTwin))
        || (reach != Reach.CURRENT && known.wasInABill(twin, subject.maker()));
  }

  /** Whether a new line has the twin where the part was, which may yet stay in other bills. */
  private boolean replaces(StagedRow line, Subject subject) {
    Value[] key = {line.row()[0], subject.part()};
    Value supplier = line.row()[2];
    return line.origin() != null
        && (supplier.equals(subject.maker())
            || (subject.maker().equals(write.request.self()) && !after.isAsked(supplier)))
        && write.before.find(BOM, List.of(0, 1), key, _ -> true) != null
        && write.after.find(BOM, List.of(0, 1), key, _ -> true) == null;
  }

  /** Whether the twin has rows for each of the subject's lots or topics, and of its values. */
  private boolean hasTheSameRows(Subject subject, Value twin) {
    Set<List<Value>> lacking = new HashSet<>();
    var memory = new RowMemory();
    write.after.forEach(
        table.relation,
        table.part,
        subject.part(),
        each -> {
          if (table.maker < 0 || each.row()[table.maker].equals(subject.maker())) {
            lacking.add(keysOf(each));
            memory.hold(lacking.size() * RowMemory.bytesOf(each.row()));
          }
        });
    write.after.forEach(table.relation, table.part, twin, each -> lacking.remove(keysOf(each)));
    return lacking.isEmpty();
  }

  private List<Value> keysOf(StagedRow each) {
    return table.folded.stream().map(column -> TraceTable.keyOf(each.row()[column])).toList();
  }

  private void judgeUnknown() {
    slips.offer(after::search);
    var near = new KeyGroups(slips.pairs(LookAlikes::areNear).sorted());
    for (var each = new KeyGroups(unknown.sorted()); each.hasNext(); ) {
      List<StagedRow> others = near.take(each.key());
      for (StagedRow row : each.take(each.key())) {
        var subject = new Subject(row.row()[0], row.row()[1], row.origin());
        String start = UnreadRowCheck.describe(write, table, subject);
        if (firstOf(others, other -> isMeant(subject, other)) instanceof Value meant) {
          notes.problem(
              subject.origin(),
              "%s matches nothing: you neither make nor buy that; if it is \"%s\", write that"
                  .formatted(start, write.quote(meant)));
        } else if (row.row()[2].equals(REFUSED)) {
          notes.problem(
              subject.origin(),
              start
                  + " would never be read: you neither make nor buy that; write the part and its"
                  + " maker as your bills do, and load those first");
        } else {
          notes.warning(subject.origin(), start + ": " + row.row()[2]);
        }
      }
    }
  }

  private boolean isMeant(Subject subject, Value other) {
    Reach reach = after.reach(other, subject.maker());
    return table == TraceTable.SHIPMENT
        ? reach != Reach.NONE && (reach != Reach.SHIPPED || write.before.has(table.relation, other))
        : (reach.isReached() || after.wasInABill(other, subject.maker()))
            && !hasTheSameRows(subject, other);
  }

  private static @Nullable Value firstOf(List<StagedRow> pairs, Predicate<Value> test) {
    return pairs.stream().map(pair -> pair.row()[1]).filter(test).findFirst().orElse(null);
  }

  /** An input that is on no bill is followed, but does not stand for the line that was meant. */
  private void judgeInputs() {
    RowSorter inputs = write.staged.newSorter();
    for (RowCursor rows = write.staged.added(LOT_INPUT); rows.next(); ) {
      Value[] row = rows.row();
      inputs.add(new Value[] {row[2], row[3]}, rows.origin());
    }
    RowSorter strays = write.staged.newSorter();
    var names = LookAlikes.bySkeleton(write.staged);
    for (var each = new KeyGroups(inputs.sorted(), 2); each.hasNext(); ) {
      StagedRow input = each.takeFirst();
      Value[] row = input.row();
      if (after.reach(row[0], row[1]).isBelow(Reach.LISTED)
          && !before.reach(row[0], row[1]).isReached()) {
        strays.add(row, input.origin());
        names.add(row[0], null);
      }
    }
    names.offer(write.after.names(BOM, 1));
    var stray = new KeyGroups(strays.sorted());
    for (var pairs = new KeyGroups(names.pairs(RespeltParts::areTwins).sorted());
        pairs.hasNext(); ) {
      List<StagedRow> named = stray.take(pairs.key());
      List<StagedRow> twins = pairs.take(pairs.key());
      for (StagedRow input : named) {
        if (firstOf(twins, twin -> after.reach(twin, input.row()[1]) == Reach.CURRENT)
            instanceof Value meant) {
          notes.problem(
              input.origin(),
              "input \"%s\" is in no bill; if it is \"%s\", write that"
                  .formatted(input.row()[0], write.quote(meant)));
        }
      }
    }
  }

  private void refuse(Subject subject, Value twin) {
    notes.problem(
        UnreadRowCheck.originOf(write, table, subject),
        "%s would not count for \"%s\", which looks like the same part; spell them alike, or give the row under both numbers"
            .formatted(UnreadRowCheck.describe(write, table, subject), write.quote(twin)));
  }
}
