package org.peerlog.cli.output;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Collection;
import java.util.List;

/** Rows as people read them: in a steady order, and written as in the rule language. */
public final class Rows {
  private Rows() {}

  /** An answer is a set that arrives in any order. Sorted, two outputs can be compared. */
  public static List<List<Object>> sorted(Collection<List<Object>> rows) {
    return rows.stream().sorted(Rows::compare).toList();
  }

  public static String constant(Object value) {
    return value instanceof String text
        ? Screen.harmless(TextNode.valueOf(text).toString())
        : value.toString();
  }

  private static int compare(List<Object> a, List<Object> b) {
    for (int i = 0; i < Math.min(a.size(), b.size()); i++) {
      int order = compareValues(a.get(i), b.get(i));
      if (order != 0) {
        return order;
      }
    }
    return a.size() - b.size();
  }

  private static int compareValues(Object a, Object b) {
    if (a instanceof Long x) {
      return b instanceof Long y ? x.compareTo(y) : -1;
    }
    return b instanceof Long ? 1 : a.toString().compareTo(b.toString());
  }
}
