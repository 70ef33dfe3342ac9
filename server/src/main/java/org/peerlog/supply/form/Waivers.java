package org.peerlog.supply.form;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The origin's waivers that have not run out.
 *
 * <p>Invariant: none counts unless they are exactly as many as the origin says.
 */
final class Waivers {
  static final int COLUMNS = 7;
  static final int COLUMNS_WITHOUT_SCOPE = 5;

  private final RowSet parts;
  private final RowGroups byPart;
  private long size;
  private long count = -1;

  record Waiver(Value part, Value maker, Value reason, Value by, Date until, int columns) {
    String note() {
      return "waived by %.200s until %s: %.1000s".formatted(by, until, reason);
    }

    /** As a query states it. */
    String atom() {
      return Stream.of(part, maker, reason, by, until)
          .map(Form::constant)
          .collect(joining(", ", "waived(", noScope(columns) + ")"));
    }
  }

  Waivers(MemoryAccount memory) {
    parts = new RowSet(memory);
    byPart = new RowGroups(memory);
  }

  /** The last arguments of a {@code waived} that names no product and no reasons. */
  static String noScope(int columns) {
    return columns == COLUMNS ? ", \"\", \"\"" : "";
  }

  void add(Row waiver) {
    byPart.add(RowSet.numberOf(parts.add(0, waiver.columns(0, 2))), waiver.columns(2, 4));
    size++;
  }

  void setCount(Row row) {
    long claimed = row.reader().getValue() instanceof Int number ? number.value() : 0;
    count = count < 0 ? claimed : Math.min(count, claimed);
  }

  /** An origin whose rules have no waivers sends no count either. */
  boolean areKnown(boolean hasOriginAnswered) {
    return size == count || (size == 0 && count < 0 && hasOriginAnswered);
  }

  /**
   * The one that lasts longest. It may name either the part's buyer or the non-member.
   *
   * @param lastDay on which a waiver counts
   */
  @Nullable Waiver find(
      Value part, Value maker, @Nullable Value nonMember, Function<Waiver, Date> lastDay) {
    if (size == 0 || size != count) {
      return null;
    }
    return Stream.of(maker, nonMember)
        .filter(Objects::nonNull)
        .flatMap(name -> of(part, name))
        .max(comparing(lastDay).thenComparing(Waiver::until).thenComparing(Waiver::atom))
        .orElse(null);
  }

  private Stream<Waiver> of(Value part, Value maker) {
    int group = parts.find(0, Row.of(part, maker));
    return group < 0
        ? Stream.empty()
        : byPart.of(group).stream()
            .map(row -> row.values(4))
            .filter(row -> row[2] instanceof Date)
            .map(
                row ->
                    new Waiver(
                        part, maker, row[0], row[1], (Date) row[2], (int) ((Int) row[3]).value()));
  }
}
