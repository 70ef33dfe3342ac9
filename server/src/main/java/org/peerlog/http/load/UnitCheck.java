package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;
import static org.peerlog.language.StandardRelease.UNITS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.feed.SectionOptions;
import org.peerlog.feed.UnitNames;
import org.peerlog.language.Program;
import org.peerlog.language.StandardRelease;
import org.peerlog.store.Snapshot;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.store.load.RowSorter;
import org.peerlog.store.load.Section;
import org.peerlog.store.load.Staging;
import org.peerlog.value.Value;

/**
 * Stores the unit that each line's section names, and refuses a load that gives a part a second
 * unit, or a unit that the rules can't store. A line with no unit counts pieces. Whatever replaces
 * lines replaces their units too.
 */
final class UnitCheck implements LoadCheck {
  /** An assembly, a part and a supplier, with which both a line and its unit begin. */
  private static final int KEY = 3;

  private static final Set<String> KEY_NAMES = Set.of("assembly", "part", "supplier");
  private static final Value PIECES = Value.of("");

  /** Of the section that gave a line. It is empty for a count of pieces. */
  static String unitOf(LoadRequest request, @Nullable Origin line) {
    return line == null ? "" : unitOf(request.sections().get(line.section()));
  }

  private static String unitOf(Section section) {
    return section.options().get(SectionOptions.UNIT) instanceof String unit
        ? UnitNames.canonical(unit)
        : "";
  }

  @Override
  public Check name() {
    return Check.QUANTITIES;
  }

  @Override
  public void rewrite(LoadRequest request, Staging staging) {
    if (!staging.relations().contains(BOM) || !StandardRelease.storesUnits(staging.program())) {
      return;
    }
    for (Section lines : request.sections().stream().distinct().toList()) {
      if (lines.relation().equals(BOM)
          && lines.mode() == Section.Mode.REPLACE
          && KEY_NAMES.containsAll(lines.where().keySet())) {
        staging.begin(new Section(UNITS, Section.Mode.REPLACE, lines.where(), "", Map.of()));
      }
    }
    RowSorter wanted = givenUnits(request, () -> staging.given(BOM), staging.newSorter());
    RowSorter leftOver = staging.newSorter();
    sortStoredUnits(request, staging, wanted, leftOver);
    stage(wanted.sorted(), Section.Mode.ADD, staging);
    stage(leftOver.sorted(), Section.Mode.REMOVE, staging);
  }

  private static RowSorter givenUnits(
      LoadRequest request, Supplier<RowCursor> given, RowSorter units) {
    if (request.sections().stream().anyMatch(section -> !unitOf(section).isEmpty())) {
      for (RowCursor lines = given.get(); lines.next(); ) {
        String unit = unitOf(request, lines.origin());
        if (!unit.isEmpty() && lines.row() instanceof Value[] line && line.length > KEY) {
          units.add(new Value[] {line[0], line[1], line[2], Value.of(unit)}, lines.origin());
        }
      }
    }
    return units;
  }

  /**
   * An imported line that a sync keeps also keeps its unit. A unit whose line was removed by other
   * means must not pass to a new line.
   */
  private static void sortStoredUnits(
      LoadRequest request, Staging staging, RowSorter kept, RowSorter leftOver) {
    Snapshot stored = request.call().latest();
    var tables = new StandardTables(stored);
    if (!StandardRelease.storesUnits(stored.program()) || !tables.has(UNITS)) {
      return;
    }
    int imported = request.sections().indexOf(ImportedLinesCheck.keptIn(BOM));
    boolean replacesAll = ImportedLinesCheck.replacesAll(request, BOM);
    if (replacesAll && imported < 0) {
      return;
    }
    var units = new KeyGroups(staging.stored(UNITS, stored), KEY);
    for (RowCursor lines = staging.given(BOM); lines.next(); ) {
      for (KeyGroups.Line unit : units.take(lines.sortKey(KEY))) {
        if (lines.origin() instanceof Origin origin && origin.section() == imported) {
          kept.add(unit.row(), null);
        } else if (!replacesAll && !tables.has(BOM, Arrays.copyOf(unit.row(), KEY))) {
          leftOver.add(unit.row(), null);
        }
      }
    }
  }

  private static void stage(RowCursor units, Section.Mode mode, Staging staging) {
    for (boolean isFirst = true; units.next(); isFirst = false) {
      if (isFirst) {
        staging.begin(new Section(UNITS, mode));
      }
      staging.add(units.row(), 0);
    }
  }

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    Program rules = staged.before().program();
    boolean areStandard = new StandardTables(staged.before()).areStandard();
    if (!(areStandard || StandardRelease.underlies(rules))
        || !(staged.relations().contains(BOM) || staged.relations().contains(UNITS))) {
      return;
    }
    RowSorter given = givenUnits(request, () -> staged.given(BOM), staged.newSorter());
    if (!StandardRelease.storesUnits(rules)) {
      refuseAny(given.sorted(), notes);
    } else if (areStandard && !request.skips(name())) {
      new Run(request, staged, given, notes).checkAll();
    }
  }

  /** No option lets this pass: once a unit is lost, no total can tell that it is wrong. */
  private static void refuseAny(RowCursor units, LoadNotes notes) {
    if (units.next()) {
      notes.begin(null);
      notes.problem(
          units,
          ("%s has %s, which this peer's rules can't store, so totals would count it as pieces;"
                  + " run `peerlog rules upgrade` with the owner's token, and give the file again")
              .formatted(units.row()[1], UnitNames.describe(units.row()[KEY].toString())));
    }
  }

  /** One line's unit for a part. It has an origin if the load brings the line or the unit. */
  private record Use(Value part, Value maker, Value unit, Value assembly, @Nullable Origin origin) {
    static Use at(RowCursor sorted) {
      Value[] row = sorted.row();
      return new Use(row[0], row[1], row[3], row[4], sorted.origin());
    }

    /** A part's stored uses sort before its new ones. */
    void addTo(RowSorter uses) {
      Value age = Value.of(origin == null ? "0" : "1");
      uses.add(new Value[] {part, maker, age, unit, assembly}, origin);
    }

    String describe() {
      return UnitNames.describe(unit.toString()) + " in " + assembly;
    }
  }

  /**
   * @param given the units that the load's sections name, with the origins of their lines
   */
  private record Run(LoadRequest request, Comparison staged, RowSorter given, LoadNotes notes) {
    void checkAll() {
      BitSet suspects = suspects();
      if (suspects.isEmpty()) {
        return;
      }
      Use first = null;
      Use unlikeFirst = null;
      for (RowCursor uses = usesOf(suspects); uses.next(); ) {
        Use use = Use.at(uses);
        if (first == null || !first.part.equals(use.part) || !first.maker.equals(use.maker)) {
          first = use;
          unlikeFirst = null;
        }
        Use other = use.unit.equals(first.unit) ? unlikeFirst : first;
        if (other != null && use.origin != null) {
          refuse(use, other);
        } else if (!use.unit.equals(first.unit)) {
          unlikeFirst = use;
        }
      }
    }

    private void refuse(Use use, Use other) {
      notes.problem(
          use.origin,
          ("%s has %s, but %s, so it would have no total; give it one unit, convert with bom.units"
                  + " in the mapping file, or `peerlog sync` all your bills with their units")
              .formatted(use.part, use.describe(), other.describe()));
    }

    /** A Bloom filter of the numbers that have a unit, and get a new line or a new unit. */
    private BitSet suspects() {
      BitSet suspects = partsIn(staged.after(UNITS));
      if (!suspects.isEmpty()) {
        suspects.and(partsIn(staged.added(BOM)));
        suspects.or(partsIn(staged.added(UNITS)));
      }
      return suspects;
    }

    private RowCursor usesOf(BitSet suspects) {
      Set<Value> members = request.members();
      var units = new KeyGroups(staged.after(UNITS), KEY);
      var places = new KeyGroups(given.sorted(), KEY);
      var rows = new KeyGroups(staged.given(UNITS), KEY);
      RowSorter uses = staged.newSorter();
      for (var bills = new KeyGroups(staged.after(BOM), KEY); bills.hasNext(); ) {
        byte[] key = bills.key();
        List<KeyGroups.Line> lines = bills.take(key);
        Value[] row = lines.getFirst().row();
        if (suspects.get(BoughtPartCheck.bitOf(row[1]))) {
          // Totals count a non-member's part as its buyer's.
          Value maker = members.contains(row[2]) ? row[2] : request.self();
          for (Stated each :
              stated(lines, units.take(key), places.take(key), !rows.take(key).isEmpty())) {
            Value unit = Value.of(UnitNames.canonical(each.unit.toString()));
            new Use(row[1], maker, unit, row[0], each.origin).addTo(uses);
          }
        }
      }
      return uses.sorted();
    }

    /** The units of lines that differ at most in their quantities. */
    private List<Stated> stated(
        List<KeyGroups.Line> lines,
        List<KeyGroups.Line> units,
        List<KeyGroups.Line> places,
        boolean hasGivenRow) {
      List<Stated> all = new ArrayList<>();
      for (KeyGroups.Line unit : units) {
        boolean isFromASection = unit.origin() != null && !places.isEmpty();
        all.add(new Stated(unit.row()[KEY], (isFromASection ? places.getLast() : unit).origin()));
      }
      // A row of bom_unit may also come by itself, for a line whose section names no unit.
      boolean cameApart = hasGivenRow && places.isEmpty();
      for (KeyGroups.Line line : lines) {
        boolean isNewCount = line.origin() != null && unitOf(request, line.origin()).isEmpty();
        if (units.isEmpty() || (isNewCount && !cameApart)) {
          all.add(new Stated(PIECES, line.origin()));
        }
      }
      return all;
    }
  }

  private record Stated(Value unit, @Nullable Origin origin) {}

  private static BitSet partsIn(RowCursor rows) {
    var parts = new BitSet();
    while (rows.next()) {
      parts.set(BoughtPartCheck.bitOf(rows.row()[1]));
    }
    return parts;
  }
}
