package org.peerlog.cli.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;

/** The rows that only one of two answers has. */
record Difference(List<List<Object>> removed, List<List<Object>> added) {
  static Difference between(List<List<Object>> before, List<List<Object>> after) {
    return new Difference(only(before, after), only(after, before));
  }

  boolean isEmpty() {
    return removed.isEmpty() && added.isEmpty();
  }

  /** In the rows' own order, so that the old and new form of a changed row stand together. */
  void print(List<String> columns) {
    var gone = new HashSet<>(removed);
    List<List<Object>> lines =
        Rows.sorted(Stream.concat(removed.stream(), added.stream()).toList()).stream()
            .map(row -> Difference.<Object>prefixed(gone.contains(row) ? "-" : "+", row))
            .toList();
    Table.print(Screen.OUT, prefixed("", columns), lines);
  }

  private static List<List<Object>> only(List<List<Object>> these, List<List<Object>> others) {
    var rest = new HashSet<>(these);
    others.forEach(rest::remove);
    return Rows.sorted(rest);
  }

  private static <T> List<T> prefixed(T first, List<T> rest) {
    var all = new ArrayList<>(rest);
    all.addFirst(first);
    return all;
  }
}
