package org.peerlog.supply.form;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** A portfolio that tells the planner of its products, and leaves its rows to its slice. */
record SliceSummary(
    Portfolio portfolio, SlicePlanner planner, Function<List<Missing>, Stream<Value[]>> ending)
    implements Findings {
  @Override
  public void add(Row row) {
    if (row.leadingSmallNumber() == EvidenceQuery.ROOT) {
      planner.saw(row.columns(1, 1));
    }
    portfolio.add(row);
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    return ending.apply(missing);
  }

  @Override
  public List<String> columns() {
    return portfolio.columns();
  }

  @Override
  public boolean continues(Value[] row, Value[] previous) {
    return portfolio.continues(row, previous);
  }

  @Override
  public boolean isOrdered() {
    return portfolio.isOrdered();
  }

  @Override
  public KeyedRows keyedRows() {
    return portfolio.keyedRows();
  }

  @Override
  public @Nullable String grounds(Value[] row, List<Missing> missing) {
    return portfolio.grounds(row, missing);
  }
}
