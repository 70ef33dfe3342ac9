package org.peerlog.supply.bills;

import static org.peerlog.supply.rules.StandardRelease.UNITS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.UnitNames;

/**
 * The units of an import's lines. A line has the unit that its document gives. If that gives none,
 * it counts pieces, unless another source gives the line a unit.
 */
final class ImportedUnits {
  private static final int UNIT = 3;

  private final NewBills given;
  private final LineChanges lines;
  private final StoredFacts stored;
  private final Map<Line, String> stated = new HashMap<>();
  private final List<Line> overruled = new ArrayList<>();
  private final List<Line> losingTheirUnits = new ArrayList<>();

  ImportedUnits(Import request, NewBills given, LineChanges lines, StoredFacts stored) {
    this.given = given;
    this.lines = lines;
    this.stored = stored;
    request.parts().forEach(part -> part.units().forEach(this::state));
  }

  private void state(Line line, String unit) {
    if (stated.put(line, unit) instanceof String other && !other.equals(unit)) {
      throw new ImportRefusedException("%s has two units.".formatted(line));
    }
  }

  /**
   * Leaves each assembly that the import touches with the units of its lines, and no others.
   *
   * @param areStored whether the rules have a relation for units
   * @throws ImportRefusedException if a line has a unit that the rules can't store
   */
  void update(boolean areStored, Edits edits, Remarks remarks) {
    if (!areStored) {
      refuseUnits();
      return;
    }
    Stream.concat(given.bills().keySet().stream(), lines.dropped().stream())
        .flatMap(id -> stored.rows(UNITS, Value.of(id)))
        .forEach(row -> edits.remove(UNITS, row));
    boolean hasNone = stored.isEmpty(UNITS);
    given
        .lines()
        .filter(line -> !hasNone || stated.containsKey(line))
        .forEach(line -> update(line, edits));
    remarks.object("Another source gave these lines in another unit: %s.", overruled);
    remarks.object(
        "These lines have a unit that no document gives any more, and would count pieces: %s.",
        losingTheirUnits);
  }

  private void update(Line line, Edits edits) {
    Value[] row = stored.row(line);
    boolean isStored = stored.has(line);
    List<Value[]> before =
        isStored ? stored.rows(UNITS, Arrays.copyOf(row, UNIT)).toList() : List.of();
    String earlier = before.isEmpty() ? "" : UnitNames.canonical(before.getLast()[UNIT].toString());
    String unit =
        stated.getOrDefault(line, earlier.isEmpty() || given.isOnlyOurs(line) ? "" : earlier);
    if (unit.equals(earlier)) {
      before.forEach(kept -> edits.add(UNITS, kept));
      return;
    }
    if (!stated.containsKey(line)) {
      losingTheirUnits.add(line);
    } else if (isStored && !given.products().contains(line.assembly()) && !given.isOnlyOurs(line)) {
      overruled.add(line);
    }
    if (!unit.isEmpty()) {
      row[UNIT] = Value.of(unit);
      edits.add(UNITS, row);
    }
  }

  private void refuseUnits() {
    String parts =
        Remarks.list(
            stated.entrySet().stream()
                .filter(each -> !each.getValue().isEmpty())
                .map(each -> each.getKey().part()));
    if (!parts.isEmpty()) {
      throw new ImportRefusedException(
          ("This peer's rules can't store the units of: %s. Totals would count them as pieces. Run"
                  + " `peerlog rules upgrade` with the owner's token, and import again.")
              .formatted(parts));
    }
  }
}
