package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.rules.StandardRelease.UNITS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.UnitNames;
import org.peerlog.supply.rules.StandardRelease;

/** Refuses a write that gives a part a second unit, and warns of a line that loses its unit. */
final class UnitCheck implements GateCheck {
  private static final int KEY = UploadedUnits.KEY;
  private static final Value PIECES = Value.of("");

  @Override
  public Check name() {
    return Check.QUANTITIES;
  }

  @Override
  public List<String> tables() {
    return List.of(BOM);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (StandardRelease.storesUnits(write.after.rules())
        && (write.staged.changes(UNITS)
            || (write.staged.changes(BOM) && write.after.hasRows(UNITS)))) {
      new Run(write, notes).checkAll();
    }
  }

  /**
   * One line's unit for a part.
   *
   * @param isNew whether the write brings the line, or changes its unit
   */
  private record Use(
      Value part, Value maker, boolean isNew, Value unit, Value assembly, @Nullable Origin origin) {
    private static final Value OLD = Value.of("0");
    private static final Value NEW = Value.of("1");

    static Use at(RowCursor sorted) {
      Value[] row = sorted.row();
      return new Use(row[0], row[1], row[2].equals(NEW), row[3], row[4], sorted.origin());
    }

    /** A part's stored uses sort before its new ones. */
    void addTo(RowSorter uses) {
      uses.add(new Value[] {part, maker, isNew ? NEW : OLD, unit, assembly}, origin);
    }
  }

  private record Stated(Value unit, boolean isNew, @Nullable Origin origin) {}

  private record Run(Proposal write, LoadNotes notes) {
    void checkAll() {
      Use first = null;
      Use unlikeFirst = null;
      for (RowCursor uses = uses(); uses.next(); ) {
        Use use = Use.at(uses);
        if (first == null || !first.part.equals(use.part) || !first.maker.equals(use.maker)) {
          first = use;
          unlikeFirst = null;
        }
        Use other = use.unit.equals(first.unit) ? unlikeFirst : first;
        if (other != null && use.isNew) {
          refuse(use, other);
        } else if (!use.unit.equals(first.unit)) {
          unlikeFirst = use;
        }
      }
      warnOfLostUnits();
    }

    private void refuse(Use use, Use other) {
      String place =
          use.origin != null && other.origin != null && other.origin.line() > 0
              ? " on " + RepeatedLines.describe(write.request, other.origin, use.origin)
              : "";
      String message =
          ("%s has %s, but %s, so it would have no total; give it one unit, convert with bom.units"
                  + " in the mapping file, or `peerlog sync` all your bills with their units")
              .formatted(write.quote(use.part, use.origin), describe(use), describe(other) + place);
      if (use.unit.equals(PIECES) || other.unit.equals(PIECES)) {
        notes.unmatched(use.origin, message);
      } else {
        notes.problem(use.origin, message);
      }
    }

    private String describe(Use use) {
      return UnitNames.describe(write.quote(use.unit, use.origin).toString())
          + " in "
          + write.quote(use.assembly, use.origin);
    }

    private void warnOfLostUnits() {
      var lines = new KeyGroups(write.after.all(BOM), KEY);
      var units = new KeyGroups(write.after.all(UNITS), KEY);
      for (RowCursor lost = write.staged.removed(UNITS); lost.next(); ) {
        if (lines.has(lost.sortKey(KEY)) && !units.has(lost.sortKey(KEY))) {
          Value[] row = lost.row();
          notes.warning(
              write.request.firstSectionOf(BOM),
              "%s in %s loses its unit \"%s\", and is counted in pieces"
                  .formatted(write.quote(row[1]), write.quote(row[0]), write.quote(row[KEY])));
        }
      }
    }

    /** All the lines of the parts that have a unit somewhere, and of which a use changes. */
    private RowCursor concernedLines() {
      RowSorter parts = write.staged.newSorter();
      for (RowCursor rows :
          List.of(
              write.staged.added(BOM), write.staged.added(UNITS), write.staged.removed(UNITS))) {
        while (rows.next()) {
          parts.add(new Value[] {rows.row()[1]}, null);
        }
      }
      RowSorter lines = write.staged.newSorter();
      for (var each = new KeyGroups(parts.sorted()); each.hasNext(); ) {
        Value part = each.takeFirst().row()[0];
        if (write.after.find(UNITS, 1, part, _ -> true) != null) {
          write.after.forEach(BOM, 1, part, line -> lines.add(line.row(), line.origin()));
        }
      }
      return lines.sorted();
    }

    private RowCursor uses() {
      LoadRequest request = write.request;
      var units = new KeyGroups(write.after.all(UNITS), KEY);
      var lost = new KeyGroups(write.staged.removed(UNITS), KEY);
      var named = new KeyGroups(UploadedUnits.named(request, write.staged).sorted(), KEY);
      var rows = new KeyGroups(write.staged.given(UNITS), KEY);
      RowSorter uses = write.staged.newSorter();
      for (var bills = new KeyGroups(concernedLines(), KEY); bills.hasNext(); ) {
        byte[] key = bills.key();
        List<StagedRow> lines = bills.take(key);
        List<StagedRow> places = named.take(key);
        Value[] row = lines.getFirst().row();
        // Totals count a non-member's part as its buyer's.
        Value maker = request.isMember(row[2]) ? row[2] : request.self();
        // A row of bom_unit may also come by itself, for a line whose section names no unit.
        boolean comesApart =
            request.options().way() != WayIn.SECTIONS || (rows.has(key) && places.isEmpty());
        for (Stated each : stated(lines, units.take(key), places, comesApart)) {
          Value unit = Value.of(UnitNames.canonical(each.unit.toString()));
          new Use(row[1], maker, each.isNew || lost.has(key), unit, row[0], each.origin)
              .addTo(uses);
        }
      }
      return uses.sorted();
    }

    /** The units of lines that differ at most in their quantities. */
    private List<Stated> stated(
        List<StagedRow> lines, List<StagedRow> units, List<StagedRow> places, boolean comesApart) {
      List<Stated> all = new ArrayList<>();
      for (StagedRow unit : units) {
        boolean isFromASection = unit.origin() != null && !places.isEmpty();
        Origin origin = (isFromASection ? places.getLast() : unit).origin();
        all.add(new Stated(unit.row()[KEY], origin != null, origin));
      }
      for (StagedRow line : lines) {
        boolean isNew = line.origin() != null;
        boolean isNewCount = isNew && UploadedUnits.unitOf(write.request, line.origin()).isEmpty();
        if (units.isEmpty() || (isNewCount && !comesApart)) {
          all.add(new Stated(PIECES, isNew, line.origin()));
        }
      }
      return all;
    }
  }
}
