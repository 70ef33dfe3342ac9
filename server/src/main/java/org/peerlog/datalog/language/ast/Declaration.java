package org.peerlog.datalog.language.ast;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/**
 * The shape of a stored relation.
 *
 * @param columns those that have defaults come last
 * @param indexes the first is in declared column order; one more follows for each {@code .index}
 *     that gives a new order
 */
public record Declaration(List<Column> columns, List<Index> indexes, Span span) {
  /**
   * @param byDefault the value of a row that leaves this column out; null if none may
   */
  public record Column(String name, Type type, @Nullable Value byDefault) {
    public Column(String name, Type type) {
      this(name, type, null);
    }

    /** As it is declared. */
    @Override
    public String toString() {
      String quote = type == Type.TEXT ? "\"" : "";
      return name + ": " + type + (byDefault == null ? "" : " = " + quote + byDefault + quote);
    }
  }

  /** The row with the defaults of the columns that it stops short of, if they all have one. */
  public Value[] withDefaults(Value[] row) {
    if (row.length >= columns.size() || columns.get(row.length).byDefault() == null) {
      return row;
    }
    Value[] whole = Arrays.copyOf(row, columns.size());
    for (int i = row.length; i < whole.length; i++) {
      whole[i] = requireNonNull(columns.get(i).byDefault());
    }
    return whole;
  }

  /** Whether a row of an earlier declaration means the same in this one, by its columns' names. */
  public boolean hasColumnsOf(Declaration earlier) {
    return conflictWith(earlier) == null
        && IntStream.range(0, earlier.columns.size())
            .allMatch(i -> columns.get(i).name().equals(earlier.columns.get(i).name()));
  }

  /**
   * Why the facts of an earlier declaration can't become this one's, or null if they can. They can
   * if this keeps its types and defaults, moves no column, and adds only columns that have
   * defaults, at the end.
   */
  public @Nullable String conflictWith(Declaration earlier) {
    if (columns.equals(earlier.columns)) {
      return null;
    }
    if (misfit(earlier) instanceof String misfit) {
      return misfit;
    }
    List<String> before = earlier.columns.stream().map(Column::name).toList();
    for (int i = 0; i < before.size(); i++) {
      String name = columns.get(i).name();
      if (before.contains(name) && !before.get(i).equals(name)) {
        return "move the column " + name;
      }
    }
    return null;
  }

  /** Whether the earlier one's facts fit these columns, whatever those are called. */
  public boolean holdsFactsOf(Declaration earlier) {
    return misfit(earlier) == null;
  }

  private @Nullable String misfit(Declaration earlier) {
    if (columns.size() < earlier.columns.size()) {
      return "lose a column";
    }
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      if (i < earlier.columns.size()) {
        Column old = earlier.columns.get(i);
        if (old.type() != column.type()) {
          return "be retyped";
        }
        if (old.byDefault() != null && !old.byDefault().equals(column.byDefault())) {
          return "change the default of " + old.name();
        }
      } else if (earlier.columns.stream().anyMatch(old -> old.name().equals(column.name()))) {
        return "have a new column before " + column.name();
      } else if (column.byDefault() == null) {
        return "gain the column %s without a default".formatted(column.name());
      }
    }
    return null;
  }
}
