package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.gate.KnownParts.Place;

/**
 * The parts and makers that one table's rows are about, as far as a write can change whether those
 * rows are read. Its work follows the write, unless that changes the rules.
 */
record TraceSubjects(Proposal write, TraceTable table) {
  /**
   * @param origin of a row that the write adds; null if all its rows were stored before
   */
  record Subject(Value part, Value maker, @Nullable Origin origin) {
    boolean isNew() {
      return origin != null;
    }
  }

  /** Those of the added rows, and of the stored ones whose part gains or loses a place. */
  void forEach(Consumer<Subject> action) {
    RowSorter all = write.staged.newSorter();
    add(write.staged.added(table.relation), all);
    if (table != TraceTable.SHIPMENT && write.before.hasRows(table.relation)) {
      if (mayMoveAnyPart()) {
        add(write.after.all(table.relation), all);
      } else {
        for (var moved = new KeyGroups(movedParts()); moved.hasNext(); ) {
          Value part = moved.takeFirst().row()[0];
          makersOf(part).forEach(maker -> add(part, maker, null, all));
        }
      }
    }
    for (var each = new KeyGroups(all.sorted(), 2); each.hasNext(); ) {
      StagedRow first = each.takeFirst();
      action.accept(new Subject(first.row()[0], first.row()[1], first.origin()));
    }
  }

  /** Under which the table has rows about that part. */
  Set<Value> makersOf(Value part) {
    if (table.maker >= 0) {
      return write.after.valuesBeside(table.relation, table.part, part, table.maker);
    }
    return write.after.has(table.relation, part) ? Set.of(write.request.self()) : Set.of();
  }

  /** The parts that gain a place in the bills or lists. */
  void forEachPlaced(Consumer<Value> action) {
    forEachIn(KnownParts.CURRENT_PLACES, write.staged::added, action);
  }

  private void add(RowCursor rows, RowSorter all) {
    List<Value> last = List.of();
    while (rows.next()) {
      Value[] row = rows.row();
      Value maker = table.maker < 0 ? write.request.self() : row[table.maker];
      if (!last.equals(List.of(row[table.part], maker))) {
        last = List.of(row[table.part], maker);
        add(row[table.part], maker, rows.origin(), all);
      }
    }
  }

  /** An added row sorts first. */
  private static void add(Value part, Value maker, @Nullable Origin origin, RowSorter all) {
    all.add(new Value[] {part, maker, Value.of(origin == null ? 1 : 0)}, origin);
  }

  private boolean mayMoveAnyPart() {
    return write.changesRules()
        || ownSources()
            .anyMatch(
                each ->
                    each.column() == AuditInputs.ANY_PART && write.staged.changes(each.relation()));
  }

  /** A member's own tables, if it derives its bills or lists. */
  private Stream<Place> ownSources() {
    boolean derives =
        write.after.hasRules(OUTSIDE)
            || KnownParts.CURRENT_PLACES.stream()
                .map(Place::relation)
                .anyMatch(write.after::hasRules);
    return AuditInputs.of(write.after.rules()).all().stream()
        .filter(input -> derives && !StandardRules.RELATIONS.contains(input.relation()))
        .map(input -> new Place(input.relation(), input.column()));
  }

  private RowCursor movedParts() {
    RowSorter parts = write.staged.newSorter();
    Consumer<Value> add = part -> parts.add(new Value[] {part}, null);
    List<Place> places = new ArrayList<>(KnownParts.CURRENT_PLACES);
    places.addAll(KnownParts.PAST_PLACES);
    ownSources().filter(each -> each.column() != AuditInputs.ANY_PART).forEach(places::add);
    forEachIn(places, write.staged::added, add);
    forEachIn(places, write.staged::removed, add);
    for (RowCursor gone = write.staged.removed(OUTSIDE); gone.next(); ) {
      add.accept(TraceTable.ANY);
      write.after.forEach(BOM, 2, gone.row()[0], line -> add.accept(line.row()[1]));
    }
    return parts.sorted();
  }

  private void forEachIn(
      List<Place> places, Function<String, RowCursor> rowsOf, Consumer<Value> action) {
    for (Place place : places) {
      Value last = null;
      for (RowCursor rows = rowsOf.apply(place.relation()); rows.next(); ) {
        Value[] row = rows.row();
        if (place.column() < row.length && !row[place.column()].equals(last)) {
          last = row[place.column()];
          action.accept(last);
        }
      }
    }
  }
}
