package org.peerlog.supply.form;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** Works out other rows from the whole answer of a query. It charges all that it keeps. */
public interface Summary {
  List<String> columns();

  /** Takes a row of the query, which has not come before. */
  void add(Row row);

  default void addAll(List<Row> rows) {
    rows.forEach(this::add);
  }

  /** Where it takes some rows in place of {@link #add}, or null. */
  default @Nullable KeyedRows keyedRows() {
    return null;
  }

  /** The rows to send, once the query has ended without these peers. */
  Stream<Value[]> rows(List<Missing> missing);

  /** In place of {@link #rows}, the same rows encoded. */
  default RowCursor cursor(List<Missing> missing) {
    return RowCursor.over(rows(missing));
  }

  boolean isOrdered();

  /** Whether making its rows takes no longer than taking the query's did. */
  default boolean isLinear() {
    return false;
  }
}
