package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.BOM;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.peerlog.client.Check;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.store.entry.RowCheck;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Sums or refuses the lines that an upload repeats. Facts are a set, so two equal lines count once.
 */
public final class RepeatedLines {
  static final Comparator<Origin> IN_FILES =
      Comparator.comparingInt(Origin::section).thenComparingLong(Origin::line);

  private RepeatedLines() {}

  public static void sum(LoadRequest request, Staging staging) {
    if (request.sections().stream().noneMatch(RepeatedLines::isSummed)) {
      return;
    }
    List<Column> columns = RowCheck.of(staging.program(), BOM).declaration().columns();
    if (StandardTables.quantityColumn(staging.program()) != columns.size() - 1) {
      throw new WriteRefusedException(
          "repeated lines can be summed only if the last column is the quantity");
    }
    int quantity = columns.size() - 1;
    RowSorter summed = staging.newSorter();
    RowCursor given = staging.given(BOM);
    for (boolean hasRow = given.next(); hasRow; ) {
      Value[] first = given.row();
      Origin origin = requireNonNull(given.origin());
      BigDecimal sum = null;
      while ((hasRow = given.next())
          && startAlike(first, given.row(), quantity)
          && UploadedUnits.unitOf(request, origin)
              .equals(UploadedUnits.unitOf(request, given.origin()))) {
        sum = (sum == null ? amount(first[quantity]) : sum).add(amount(given.row()[quantity]));
      }
      if (sum != null) {
        first[quantity] = exactly(sum, first);
      }
      summed.add(first, origin);
    }
    staging.replaceGiven(BOM, summed);
  }

  public static void check(LoadRequest request, Staging upload, LoadNotes notes) {
    int quantity = StandardTables.quantityColumn(upload.program());
    if (quantity > 0
        && upload.relations().contains(BOM)
        && request.options().way() != WayIn.FACTS // It sends facts, and not a file's lines.
        && SlipGate.checksSingleRows(request, upload.program())
        && !request.skips(Check.QUANTITIES)) {
      notes.begin(Check.QUANTITIES);
      refuseRepeats(request, upload.given(BOM), notes);
    }
  }

  private static void refuseRepeats(LoadRequest request, RowCursor given, LoadNotes notes) {
    for (Origin first = null; given.next(); first = given.origin()) {
      if (first == null || !given.isRepeat()) {
        continue;
      }
      Value[] row = given.row();
      Origin origin = requireNonNull(given.origin());
      Section section = request.sections().get(origin.section());
      if (!SectionOptions.ONE.equals(section.options().get(SectionOptions.REPEATED))) {
        notes.problem(
            origin,
            ("this repeats %s (%s). If both are needed, write one line with the sum of their"
                    + " quantities, or say repeated = sum in the mapping file. If the sub-assembly"
                    + " is listed twice, delete the repeat, or say repeated = one")
                .formatted(describe(request, first, origin), describe(row)));
      } else if (!UploadedUnits.unitOf(request, first)
          .equals(UploadedUnits.unitOf(request, origin))) {
        notes.problem(
            origin,
            "this repeats %s (%s) in another unit; give it one unit, or convert with bom.units in the mapping file"
                .formatted(describe(request, first, origin), describe(row)));
      }
    }
  }

  /** One line, in a message about another. */
  static String describe(LoadRequest request, Origin line, Origin from) {
    String source = request.sections().get(line.section()).source();
    return "line "
        + line.line()
        + (line.section() == from.section() || source.isEmpty() ? "" : " of " + source);
  }

  private static boolean isSummed(Section section) {
    return section.relation().equals(BOM)
        && SectionOptions.SUM.equals(section.options().get(SectionOptions.REPEATED));
  }

  private static String describe(Value[] row) {
    return row[1] + " in " + row[0];
  }

  private static boolean startAlike(Value[] one, Value[] other, int quantity) {
    return Arrays.equals(one, 0, quantity, other, 0, quantity);
  }

  private static BigDecimal amount(Value quantity) {
    if (quantity instanceof Numeric number) {
      return number.toBigDecimal();
    }
    throw new WriteRefusedException(
        "repeated lines can be summed only if the quantity is a number");
  }

  private static Value exactly(BigDecimal sum, Value[] row) {
    if (Numeric.exactly(sum) instanceof Numeric number) {
      return number;
    }
    throw new WriteRefusedException(
        "the quantities of %s add up to too much".formatted(describe(row)));
  }
}
