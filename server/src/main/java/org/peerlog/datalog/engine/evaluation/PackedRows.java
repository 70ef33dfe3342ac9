package org.peerlog.datalog.engine.evaluation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Row;

/**
 * Counts the rows inside the answers of a derived relation, for the disclosure log. Its third
 * column packs the first relation that it shows, its fourth the second, and so on.
 */
final class PackedRows {
  private static final int KIND_COLUMN = 1;
  private static final int FIRST_PACK_COLUMN = 2;

  private final Adornment adornment;
  private final List<Integer> widths;

  /** For each relation shown, how many more of its rows have left than answers have. */
  private final long[] surplus;

  private final Row view = new Row();
  private final ByteReader counts = view.reader();

  private PackedRows(Goal goal, List<Integer> widths) {
    this.adornment = goal.adornment();
    this.widths = widths;
    this.surplus = new long[ProgramExtension.installed().writtenNames(goal.relation()).size()];
  }

  /** Null unless the goal's answers are packs. */
  static @Nullable PackedRows of(Goal goal) {
    List<Integer> widths = ProgramExtension.installed().packWidths(goal.relation());
    return widths.isEmpty() || goal.adornment().arity() < FIRST_PACK_COLUMN + widths.size()
        ? null
        : new PackedRows(goal, widths);
  }

  void count(Row answer) {
    // Rows that fit in no pack come one by one, each under the kind that is its pack's place.
    int kind = valueAt(KIND_COLUMN, answer) instanceof Row value ? value.leadingSmallNumber() : 0;
    kind = kind < 0 ? widths.size() : kind; // With no number, it is a row of the last.
    for (int i = 0; i < widths.size(); i++) {
      if (kind > 0) {
        surplus[i] -= kind == i + 1 ? 0 : 1;
      } else if (valueAt(FIRST_PACK_COLUMN + i, answer) instanceof Row pack) {
        surplus[i] += Math.ceilDiv(Pack.countValues(pack), widths.get(i)) - 1;
      }
    }
  }

  /** Writes how many rows each pack's relation has in a run of answers. It must have no counts. */
  void writeCounts(Row answers, ByteWriter out) {
    int count = 0;
    var answer = new Row();
    for (ByteReader in = answers.reader(); in.remaining() > 0; count++) {
      count(in.getRow(answer));
    }
    for (int i = 0; i < widths.size(); i++) {
      out.putVarint(count + takeSurplus(i));
    }
  }

  /** As {@link #count} for each of so many answers, by what {@link #writeCounts} wrote of them. */
  void addCounts(Row written, int answers) {
    counts.wrap(written);
    for (int i = 0; counts.remaining() > 0; i++) {
      surplus[i] += counts.getInt() - answers;
    }
  }

  /** Counts from zero again. */
  long takeSurplus(int relation) {
    long rows = surplus[relation];
    surplus[relation] = 0;
    return rows;
  }

  private @Nullable Row valueAt(int column, Row answer) {
    int place = adornment.column(column);
    return place < 0 ? null : view.wrap(answer).dropFirst(place).keepFirst(1);
  }
}
