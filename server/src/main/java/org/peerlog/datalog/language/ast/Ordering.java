package org.peerlog.datalog.language.ast;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.peerlog.datalog.value.Value;

/**
 * A query's {@code order by} and {@code limit}. It compares two rows by its keys, and then by all
 * their columns from left to right, so that the first rows of an answer are always the same ones.
 *
 * @param limit {@link #NO_LIMIT} if the query gives none
 */
public record Ordering(List<Key> keys, long limit) implements Comparator<Value[]> {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  public record Key(int column, boolean descending) {}

  @Override
  public int compare(Value[] a, Value[] b) {
    for (Key key : keys) {
      int order = a[key.column()].compareTo(b[key.column()]);
      if (order != 0) {
        return key.descending() ? -order : order;
      }
    }
    return Arrays.compare(a, b);
  }
}
