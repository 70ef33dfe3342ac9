package org.peerlog.bills;

import static org.peerlog.language.StandardRelease.UNITS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.feed.UnitNames;
import org.peerlog.value.Value;

/**
 * The units of an import's lines. A line has the unit that its document gives. If that gives none,
 * a line that is stored already keeps its own, and a new one counts pieces.
 */
final class ImportedUnits {
  private final NewBills given;
  private final StoredFacts stored;
  private final boolean areStored;
  private final Map<Line, String> stated = new HashMap<>();

  /** By assembly. */
  private final Map<String, Map<Line, String>> storedUnits = new HashMap<>();

  /**
   * @param areStored whether the rules have a relation for units
   */
  ImportedUnits(Import request, NewBills given, StoredFacts stored, boolean areStored) {
    this.given = given;
    this.stored = stored;
    this.areStored = areStored;
    request.products().forEach(each -> each.parts().forEach(part -> stated.putAll(part.units())));
  }

  /**
   * Objects to a part whose unit is not that of its other lines, given or staying.
   *
   * @throws ImportRefusedException if a line has a unit that the rules can't store
   */
  void check(Set<Line> removed, Remarks remarks) {
    if (!areStored && !stated.isEmpty()) {
      throw new ImportRefusedException(
          ("This peer's rules can't store the units of: %s. Totals would count them as pieces. Run"
                  + " `peerlog rules upgrade` with the owner's token, and import again.")
              .formatted(
                  Remarks.list(
                      stated.keySet().stream().map(Line::part).sorted().distinct().toList())));
    }
    Map<List<String>, Line> firsts = new HashMap<>();
    Set<String> mixed = new TreeSet<>();
    for (Line line : given.lines().toList()) {
      Line first = firsts.putIfAbsent(countedAs(line), line);
      (first == null ? staying(line, removed) : Stream.of(first))
          .filter(other -> !unitOf(other).equals(unitOf(line)))
          .findFirst()
          .ifPresent(
              other ->
                  mixed.add(
                      "%s has %s, but %s".formatted(line.part(), describe(line), describe(other))));
    }
    remarks.object(
        Check.QUANTITIES,
        "These would have no total: %s. Give each part one unit. If a stored line lacks its unit,"
            + " give its document again with these.",
        mixed);
  }

  /** The part's other stored lines, unless neither it nor any of them has a unit. */
  private Stream<Line> staying(Line line, Set<Line> removed) {
    if (unitOf(line).isEmpty() && (!areStored || stored.rows(UNITS, 1, line.part()).isEmpty())) {
      return Stream.empty();
    }
    return stored.usesOf(line.part()).stream()
        .filter(other -> !removed.contains(other) && countedAs(other).equals(countedAs(line)));
  }

  /** Leaves each assembly that the import touches with the units of its lines, and no others. */
  void update(Set<Line> removed, Edits edits) {
    if (!areStored) {
      return;
    }
    Set<String> assemblies = new LinkedHashSet<>(given.bills().keySet());
    removed.forEach(line -> assemblies.add(line.assembly()));
    for (String assembly : assemblies) {
      Set<List<Value>> wanted = new HashSet<>();
      for (Line line : given.billAfter(assembly)) {
        if (!removed.contains(line) && !unitOf(line).isEmpty()) {
          wanted.add(
              Stream.of(assembly, line.part(), line.supplier(), unitOf(line))
                  .<Value>map(Value::of)
                  .toList());
        }
      }
      for (Value[] row : stored.rows(UNITS, 0, assembly)) {
        if (!wanted.remove(List.of(row))) {
          edits.remove(UNITS, row);
        }
      }
      wanted.forEach(row -> edits.add(UNITS, row.toArray(Value.NONE)));
    }
  }

  /** Totals count a non-member's part as its buyer's. */
  private List<String> countedAs(Line line) {
    return List.of(line.part(), given.leadsToBillHere(line) ? "" : line.supplier());
  }

  private String describe(Line line) {
    return UnitNames.describe(unitOf(line)) + " in " + line.assembly();
  }

  private String unitOf(Line line) {
    return stated.get(line) instanceof String unit
        ? unit
        : storedUnits.computeIfAbsent(line.assembly(), this::read).getOrDefault(line, "");
  }

  private Map<Line, String> read(String assembly) {
    Map<List<String>, String> byPart = new HashMap<>();
    for (Value[] row : areStored ? stored.rows(UNITS, 0, assembly) : List.<Value[]>of()) {
      byPart.put(List.of(row[1].toString(), row[2].toString()), row[3].toString());
    }
    Map<Line, String> byLine = new HashMap<>();
    for (Line line : stored.billOf(assembly)) {
      if (byPart.get(List.of(line.part(), line.supplier())) instanceof String unit) {
        byLine.put(line, UnitNames.canonical(unit));
      }
    }
    return byLine;
  }
}
