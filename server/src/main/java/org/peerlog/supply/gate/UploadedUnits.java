package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.rules.StandardRelease.UNITS;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.StagedSnapshot;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.supply.feed.SectionOptions;
import org.peerlog.supply.feed.UnitNames;
import org.peerlog.supply.rules.StandardRelease;

/**
 * Keeps {@code bom_unit} in step with an upload's lines. A line with no unit counts pieces.
 *
 * <p>Invariant: a line that stays keeps its unit, unless a section that can name one replaces it.
 */
final class UploadedUnits {
  /** An assembly, a part and a supplier, with which both a line and its unit begin. */
  static final int KEY = 3;

  private UploadedUnits() {}

  /** Of the section that gave a line. It is empty for a count of pieces. */
  static String unitOf(LoadRequest request, @Nullable Origin line) {
    return line == null ? "" : unitOf(request.sections().get(line.section()));
  }

  private static String unitOf(Section section) {
    return section.options().get(SectionOptions.UNIT) instanceof String unit
        ? UnitNames.canonical(unit)
        : "";
  }

  /** The units that the sections name, with the origins of their lines. */
  static RowSorter named(LoadRequest request, Comparison staged) {
    RowSorter units = staged.newSorter();
    if (namesAny(request)) {
      for (RowCursor lines = staged.given(BOM); lines.next(); ) {
        String unit = unitOf(request, lines.origin());
        if (!unit.isEmpty() && lines.row() instanceof Value[] line && line.length > KEY) {
          units.add(new Value[] {line[0], line[1], line[2], Value.of(unit)}, lines.origin());
        }
      }
    }
    return units;
  }

  static void stage(LoadRequest request, Staging attempt, Comparison lines) {
    if (attempt.relations().contains(BOM)
        && StandardRelease.storesUnits(attempt.program())
        && StandardTables.fits(attempt.program(), BOM)) {
      RowSorter outdated = outdated(request, attempt, lines);
      stage(named(request, lines).sorted(), Section.Mode.ADD, attempt);
      stage(outdated.sorted(), Section.Mode.REMOVE, attempt);
    }
  }

  private static void stage(RowCursor units, Section.Mode mode, Staging attempt) {
    for (boolean isFirst = true; units.next(); isFirst = false) {
      if (isFirst) {
        attempt.begin(new Section(UNITS, mode));
      }
      attempt.add(units.row(), 0);
    }
  }

  /** A unit whose line was removed by other means must not pass to a new line. */
  private static RowSorter outdated(LoadRequest request, Staging attempt, Comparison lines) {
    RowSorter outdated = attempt.newSorter();
    StagedSnapshot before = lines.snapshotBefore();
    var left = new KeyGroups(lines.after(BOM), KEY);
    var stored = new KeyGroups(before.all(BOM), KEY);
    addUnits(lines.removed(BOM), line -> !left.has(line.sortKey(KEY)), before, outdated);
    addUnits(lines.added(BOM), line -> !stored.has(line.sortKey(KEY)), before, outdated);
    if (request.options().way() == WayIn.SECTIONS) {
      addUnits(lines.given(BOM), line -> request.replaces(line.origin()), before, outdated);
    }
    return outdated;
  }

  private static void addUnits(
      RowCursor lines, Predicate<RowCursor> test, StagedSnapshot before, RowSorter into) {
    for (var units = new KeyGroups(before.all(UNITS), KEY); units.hasNext() && lines.next(); ) {
      if (units.has(lines.sortKey(KEY)) && test.test(lines)) {
        units.take(units.key()).forEach(unit -> into.add(unit.row(), null));
      }
    }
  }

  /** No option lets this pass: once a unit is lost, no total can tell that it is wrong. */
  static void refuseIfLost(LoadRequest request, Comparison staged, LoadNotes notes) {
    Program rules = staged.before().program();
    if (!StandardTables.underlie(rules)) {
      refuseMixed(request, staged, notes);
      return;
    }
    if (StandardRelease.storesUnits(rules)) {
      return;
    }
    RowCursor units = named(request, staged).sorted();
    if (units.next()) {
      notes.begin(null);
      notes.problem(
          units,
          ("%s has %s, which this peer's rules can't store, so totals would count it as pieces;"
                  + " run `peerlog rules upgrade` with the owner's token, and give the file again")
              .formatted(units.row()[1], UnitNames.describe(units.row()[KEY].toString())));
    }
  }

  /** Other rules store no units, so each part must have the same one in all the upload's lines. */
  private static void refuseMixed(LoadRequest request, Comparison staged, LoadNotes notes) {
    if (request.skips(Check.QUANTITIES) || !namesAny(request)) {
      return;
    }
    RowSorter uses = staged.newSorter();
    List<String> columns = StandardTables.columnNames(staged.before().program(), BOM);
    int part = columns.indexOf("part");
    int supplier = columns.indexOf("supplier");
    for (RowCursor lines = staged.given(BOM); part >= 0 && lines.next(); ) {
      Value[] line = lines.row();
      Value maker =
          supplier >= 0 && request.isMember(line[supplier]) ? line[supplier] : request.self();
      uses.add(
          new Value[] {line[part], maker, Value.of(unitOf(request, lines.origin()))},
          lines.origin());
    }
    notes.begin(Check.QUANTITIES);
    Value[] last = null;
    for (RowCursor sorted = uses.sorted(); sorted.next(); last = sorted.row()) {
      Value[] use = sorted.row();
      if (last != null && Arrays.mismatch(last, use) == 2) {
        notes.problem(
            sorted,
            "%s has %s here, but %s in another line, so its total would be wrong; give it one unit"
                .formatted(
                    use[0],
                    UnitNames.describe(use[2].toString()),
                    UnitNames.describe(last[2].toString())));
      }
    }
  }

  private static boolean namesAny(LoadRequest request) {
    return request.sections().stream().anyMatch(section -> !unitOf(section).isEmpty());
  }
}
