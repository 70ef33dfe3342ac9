package org.peerlog.bills;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Relation;
import org.peerlog.value.Value;

/**
 * Which products' documents gave each line of {@code bom}, as the relation {@code imported} records
 * it. Under rules that do not declare it, no line is known to come from a document.
 *
 * <p>A row whose line is not in {@code bom} means nothing, and goes when that assembly is next
 * imported. So whoever removes a line by other means need not know of this relation.
 */
public final class Provenance {
  public static final String RELATION = "imported";

  /** In place of a product: something other than a document gave the line too. */
  public static final String OTHER_SOURCE = "";

  private static final List<String> COLUMNS =
      List.of("assembly", "part", "supplier", "quantity", "product");
  private static final int PRODUCT = 4;

  private final StoredFacts stored;
  private final boolean isRecorded;
  private final Map<String, Map<Line, Set<String>>> byAssembly = new HashMap<>();

  Provenance(StoredFacts stored, boolean isRecorded) {
    this.stored = stored;
    this.isRecorded = isRecorded;
  }

  /** A member may have a relation of that name for something else. */
  public static boolean isDeclaredIn(Program rules) {
    return Tables.USUAL.areStandardIn(rules)
        && rules.relation(RELATION) instanceof Relation relation
        && relation.declaration() instanceof Declaration declaration
        && declaration.columns().stream().map(Declaration.Column::name).toList().equals(COLUMNS);
  }

  boolean isRecorded() {
    return isRecorded;
  }

  /** Of a stored line. It is never empty. */
  Set<String> sourcesOf(Line line) {
    return recorded(line.assembly()).getOrDefault(line, Set.of(OTHER_SOURCE));
  }

  /**
   * Records who gives each line once the import is saved.
   *
   * @param givers the documents that give each new bill
   * @param removed the stored lines that go
   * @param takesOver whether the documents also take over the lines of other origin that they give
   */
  void update(
      Set<String> products,
      Map<String, Set<Line>> bills,
      Map<String, Set<String>> givers,
      Set<Line> removed,
      boolean takesOver,
      Edits edits) {
    if (!isRecorded) {
      return;
    }
    Set<String> assemblies = new LinkedHashSet<>(bills.keySet());
    removed.forEach(line -> assemblies.add(line.assembly()));
    for (String product : products) {
      stored.rows(RELATION, PRODUCT, product).forEach(row -> assemblies.add(row[0].toString()));
    }
    for (String assembly : assemblies) {
      Set<Line> before = Set.copyOf(stored.billOf(assembly));
      Map<Line, Set<String>> after = new HashMap<>();
      for (Line line : bills.getOrDefault(assembly, before)) {
        Set<String> sources = new TreeSet<>(before.contains(line) ? sourcesOf(line) : Set.of());
        if (bills.containsKey(assembly)) {
          sources.removeAll(products);
          sources.addAll(givers.getOrDefault(assembly, Set.of()));
          if (takesOver || products.contains(assembly)) {
            sources.remove(OTHER_SOURCE);
          }
        } else if (!products.containsAll(sources)) {
          // A line stays a document's after it has stopped giving it, unless it has another source.
          sources.removeIf(source -> products.contains(source) && !source.equals(assembly));
        }
        if (!removed.contains(line) && !sources.equals(Set.of(OTHER_SOURCE))) {
          after.put(line, sources);
        }
      }
      difference(recorded(assembly), after, row -> edits.remove(RELATION, row));
      difference(after, recorded(assembly), row -> edits.add(RELATION, row));
    }
  }

  private static void difference(
      Map<Line, Set<String>> these, Map<Line, Set<String>> those, Consumer<Value[]> rows) {
    these.forEach(
        (line, sources) ->
            sources.stream()
                .filter(source -> !those.getOrDefault(line, Set.of()).contains(source))
                .forEach(source -> rows.accept(Edits.row(line, Value.of(source)))));
  }

  private Map<Line, Set<String>> recorded(String assembly) {
    return byAssembly.computeIfAbsent(
        assembly,
        _ -> {
          Map<Line, Set<String>> sources = new HashMap<>();
          for (Value[] row : isRecorded ? stored.rows(RELATION, 0, assembly) : List.<Value[]>of()) {
            sources
                .computeIfAbsent(stored.line(row), _ -> new TreeSet<>())
                .add(row[PRODUCT].toString());
          }
          return sources;
        });
  }
}
