package org.peerlog.supply.form;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.value.Value;

/** A summary whose rows each have a {@link Result}. */
public interface Findings extends Summary {
  // The last columns say for programs and records what a person is told in words.
  String REASONS = "Reasons";
  String SETTLED = "Settled";
  String SUPPLIER = "Supplier";
  String COVERS = "Covers";
  Set<String> FOR_PROGRAMS = Set.of(REASONS, SETTLED, SUPPLIER, COVERS);

  /**
   * Only a form that looks ahead has this column. Each of its rows is a finding, or soon will be.
   */
  String DAYS_LEFT = "DaysLeft";

  /** Only the form that gives each product its own result has this column. */
  String WAITING_FOR = "WaitingFor";

  /** In the note of a part that is accepted from only some suppliers, before the others' names. */
  String STILL_OPEN = "still open for ";

  Pattern LIST_NUMBER = Pattern.compile("(?:\\A|; )list \\d+ of \\d+ of its products\\z");

  /**
   * The rules and body of a query that is true of all that this row rests on, and whose columns are
   * its part and maker. Null if the form has no such row, or if the row might be otherwise had the
   * missing peers answered.
   */
  @Nullable String grounds(Value[] row, List<Missing> missing);

  /** The values may stop before the columns for programs, which a table does not show. */
  default boolean isNamedBy(Value[] row, Value[] values) {
    return values.length <= row.length
        && Arrays.equals(row, 0, values.length, values, 0, values.length)
        && FOR_PROGRAMS.containsAll(columns().subList(values.length, row.length));
  }

  @Override
  default RowCursor cursor(List<Missing> missing) {
    int column = columns().indexOf(Result.COLUMN);
    return RowCursor.over(
        rows(missing), (row, previous) -> continues(row, previous) ? null : Result.of(row[column]));
  }

  /** Whether the row only has what did not fit in the one before. */
  default boolean continues(Value[] row, Value[] previous) {
    return false;
  }

  /** Whether a row of an incomplete answer stands, whatever the missing peers would say. */
  static boolean isSettled(List<String> columns, List<?> row) {
    if (columns.contains(WAITING_FOR)) {
      return !row.get(columns.indexOf(Result.COLUMN)).equals("unknown");
    }
    return columns.contains(SETTLED)
        ? row.get(columns.indexOf(SETTLED)).equals("yes")
        : columns.contains(COVERS) && WhereUsed.isCertain(row);
  }

  /** A row's note, without the words that say which of several lists of products it has. */
  static String noteOfWhole(String note) {
    return LIST_NUMBER.matcher(note).replaceFirst("");
  }

  /** For a screen: by declared value, how many parts have it. */
  default @Nullable SortedMap<String, Long> values() {
    return null;
  }

  /** The members whose products were looked through, in order. */
  default List<String> covers() {
    return List.of();
  }
}
