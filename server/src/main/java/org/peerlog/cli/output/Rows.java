package org.peerlog.cli.output;

import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import org.peerlog.client.Answer;
import org.peerlog.client.Values;

/** Rows as people read them: in a steady order, and written as in the rule language. */
public final class Rows {
  private Rows() {}

  /** An answer is a set that arrives in any order. Sorted, two outputs can be compared. */
  public static List<List<Object>> sorted(Collection<List<Object>> rows) {
    return rows.stream().sorted(Rows::compare).toList();
  }

  /** In the order that the query asked for, if it did, and otherwise sorted. */
  public static List<List<Object>> inOrder(Answer answer) {
    return Verdicts.require(answer.outcome()).isOrdered() ? answer.rows() : sorted(answer.rows());
  }

  public static String constant(Object value) {
    return value instanceof String text
        ? Screen.harmless(TextNode.valueOf(text).toString())
        : Values.format(value);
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

  /** Numbers come before dates, and dates before text. A date sorts as its text does. */
  private static int compareValues(Object a, Object b) {
    if (rank(a) != rank(b)) {
      return rank(a) - rank(b);
    }
    if (a instanceof Long x && b instanceof Long y) {
      return x.compareTo(y);
    }
    return a instanceof Number
        ? new BigDecimal(a.toString()).compareTo(new BigDecimal(b.toString()))
        : a.toString().compareTo(b.toString());
  }

  private static int rank(Object value) {
    return value instanceof Number ? 0 : value instanceof LocalDate ? 1 : 2;
  }
}
