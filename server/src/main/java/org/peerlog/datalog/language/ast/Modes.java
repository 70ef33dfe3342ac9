package org.peerlog.datalog.language.ast;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The ways in which a relation may be called. A <i>mode</i> is a set of columns for which the
 * caller must give values, written as in {@code .mode reach(+, ?, ?)}. A call must fit at least one
 * of its relation's modes, and giving further columns never spoils the fit.
 *
 * @param alternatives one for each mode, with bit <i>i</i> set if it requires column <i>i</i>
 */
public record Modes(List<Long> alternatives) {
  /** The modes of a relation that declares none: every call fits. */
  public static final Modes ANY = new Modes(List.of(0L));

  /** No call fits. */
  public static final Modes NONE = new Modes(List.of());

  /** Whether a call fits, if it gives the columns that pass the test. */
  public boolean accept(IntPredicate isGiven) {
    return firstFitting(isGiven) >= 0;
  }

  /** The place among the alternatives of the first that such a call fits, or -1. */
  public int firstFitting(IntPredicate isGiven) {
    for (int i = 0; i < alternatives.size(); i++) {
      long lacking = alternatives.get(i);
      while (lacking != 0 && isGiven.test(Long.numberOfTrailingZeros(lacking))) {
        lacking &= lacking - 1;
      }
      if (lacking == 0) {
        return i;
      }
    }
    return -1;
  }

  /** The modes that a call fits exactly if it fits both these and the others. */
  public Modes and(Modes others) {
    return equals(others)
        ? this
        : new Modes(
            alternatives.stream()
                .flatMap(own -> others.alternatives.stream().map(other -> own | other))
                .distinct()
                .toList());
  }

  /** Those that require no later column. */
  public Modes ofFirstColumns(int count) {
    return new Modes(
        alternatives.stream()
            .filter(mode -> Long.SIZE - Long.numberOfLeadingZeros(mode) <= count)
            .toList());
  }

  /** The columns that one mode requires, in order. */
  public static IntStream required(long mode) {
    return IntStream.range(0, Long.SIZE - Long.numberOfLeadingZeros(mode))
        .filter(column -> (mode >>> column & 1) != 0);
  }

  /** In words, such as {@code link(+, ?) or link(?, +)}. */
  public String describe(String relation, int arity) {
    return alternatives.stream()
        .map(mode -> pattern(relation, arity, column -> (mode >>> column & 1) != 0))
        .collect(Collectors.joining(" or "));
  }

  /** One mode, or one call, as it would be written after {@code .mode}. */
  public static String pattern(String relation, int arity, IntPredicate isGiven) {
    return IntStream.range(0, arity)
        .mapToObj(column -> isGiven.test(column) ? "+" : "?")
        .collect(Collectors.joining(", ", relation + "(", ")"));
  }
}
