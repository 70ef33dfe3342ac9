package org.peerlog.supply.feed.csv;

import static java.util.stream.Collectors.joining;

import com.typesafe.config.ConfigUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.client.LoadReport.Note;
import org.peerlog.supply.feed.ColumnNames;
import org.peerlog.supply.feed.csv.ColumnContract.Breach;

/**
 * Gathers the columns that a load's files do not account for, so that one refusal has them all.
 *
 * <p>Invariant: with its lines pasted at the end of the mapping file, no column that it has shown
 * is refused again, and no column is ignored that it has not shown.
 */
final class UnknownColumns {
  private static final int MOST_SHOWN = 1_000;
  private static final String ADVICE =
      "If a column matters, name it in the mapping file (--map) under columns, or list its values"
          + " under only and skip. To ignore them all, paste this at that file's end:";

  private final List<Note> shown = new ArrayList<>();
  private final Map<String, Set<String>> byRelation = new LinkedHashMap<>();

  void add(Sheet sheet, List<Breach> breaches) {
    if (sheet.hasContract() && sheet.layout().ignored().contains(Layout.ALL)) {
      String problem = ".ignore may not be \"*\", since a new column could change an audit unseen";
      shown.add(new Note(sheet.input().name(), 0, sheet.relation() + problem));
      var _ = namesOf(sheet);
    }
    for (Breach breach : breaches) {
      if (isScopeOfAWaiver(breach, sheet)) {
        throw new BadFileException(
            sheet.input().name(),
            breach.line(),
            ("%s limits a waiver, but this peer's rules can't store it; run `peerlog rules upgrade`"
                    + " with the owner's token, and give the file again")
                .formatted(breach.column()));
      }
      if (shown.size() < MOST_SHOWN) {
        shown.add(new Note(sheet.input().name(), breach.line(), describe(breach, sheet)));
        namesOf(sheet).add(breach.column());
      }
    }
  }

  void report(Mapping mapping, Notes mistakes) {
    if (shown.isEmpty()) {
      return;
    }
    List<String> advice = new ArrayList<>(List.of(ADVICE));
    byRelation.forEach(
        (relation, more) -> {
          Set<String> names = new LinkedHashSet<>(mapping.ignored(relation));
          names.remove(Layout.ALL);
          names.addAll(more);
          advice.add("%s.ignore = [%s]".formatted(relation, quoted(List.copyOf(names))));
        });
    mistakes.addWhole(shown, advice);
  }

  /** With such a column ignored, a waiver would accept more than it says. */
  private static boolean isScopeOfAWaiver(Breach breach, Sheet sheet) {
    String name = ColumnNames.canonical(breach.column());
    return sheet.relation().equals("waiver")
        && List.of("product", "reasons").contains(name)
        && sheet.columns().stream().noneMatch(column -> column.name().equals(name));
  }

  private Set<String> namesOf(Sheet sheet) {
    return byRelation.computeIfAbsent(sheet.relation(), _ -> new LinkedHashSet<>());
  }

  private static String describe(Breach breach, Sheet sheet) {
    String values = quoted(List.copyOf(breach.values()));
    boolean isNumbered = !breach.heading().isEmpty() && !breach.heading().equals(breach.column());
    String column = breach.column() + (isNumbered ? " (" + breach.heading() + ")" : "");
    return switch (breach.kind()) {
      case UNKNOWN ->
          "%s is neither read nor ignored for %s; it has values such as %s"
              .formatted(column, sheet.relation(), values);
      case BEYOND_THE_HEADER ->
          ("%s is beyond the header, and has values such as %s; if a field has a separator in it,"
                  + " put quotes around that field")
              .formatted(column, values);
      case NUMBER_IN_A_TITLE ->
          ("the title \"%s\" has a number, or the word per. If the quantities are for several"
                  + " assemblies, export their number as a column, and name that in columns.per;"
                  + " otherwise ignore the title")
              .formatted(column);
      case WITHDRAWAL ->
          "%s is %s, so it does more than describe a row of %s"
              .formatted(column, values, sheet.relation());
    };
  }

  private static String quoted(List<String> texts) {
    return texts.stream().map(ConfigUtil::quoteString).collect(joining(", "));
  }
}
