package org.peerlog.supply.feed.csv;

import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerlog.client.StandardRules;
import org.peerlog.supply.feed.ColumnNames;
import org.peerlog.supply.feed.csv.RowValues.Likeness;

/**
 * Refuses a quoted field of several lines, if the file also has a reading in which they are rows.
 * Two stray quotes, as in {@code "big bolt} and later {@code 1/2"}, make one field of all the lines
 * between them. The mapping file's {@code multiline} chooses the field.
 */
final class StrayQuotes {
  private static final String SWALLOWED_ROWS =
      "a quote on this line is closed on a later one, so any rows between them would be lost;"
          + " double the quote and put its field in quotes, or if the field does have several"
          + " lines, say multiline = true in the mapping file";

  private static final Predicate<String> LIKE_A_NUMBER =
      Pattern.compile("[^\\s\\p{Ll}]+|(?=.*\\d)\\S+").asMatchPredicate();

  private final CsvFile csv;
  private final Sheet sheet;
  private final BitSet used;
  private final RowValues values;
  private final LineShape shape;
  private final BooleanSupplier isSkipped;
  private final boolean isStandard;

  /**
   * One of a field's lines, read as a line of the file.
   *
   * @param hasSeparator inside the quotes
   * @param wouldBeTaken as a row, however short it is
   * @param isEvidentRow whether it has a day or a number where one belongs, or all the columns
   */
  private record Line(
      int width,
      boolean hasSeparator,
      boolean wouldBeTaken,
      boolean isEvidentRow,
      boolean isSkipped,
      boolean beginsWithANumber) {}

  /**
   * @param used the places of the columns that are read
   */
  StrayQuotes(
      CsvFile csv,
      Sheet sheet,
      BitSet used,
      RowValues values,
      LineShape shape,
      BooleanSupplier isSkipped) {
    this.csv = csv;
    this.sheet = sheet;
    this.used = used;
    this.values = values;
    this.shape = shape;
    this.isSkipped = isSkipped;
    this.isStandard = StandardRules.RELATIONS.contains(sheet.relation());
  }

  /** In a report of several pages, a title can swallow the first header and the rows below it. */
  void checkTitle(int keyPlace) {
    String key = ColumnNames.canonical(csv.nameOf(keyPlace));
    if (anyField(
        place -> csv.withoutQuotes(place, _ -> isHeaderOrRow(key)).stream().anyMatch(is -> is))) {
      throw new BadFileException(sheet.input().name(), csv.line(), SWALLOWED_ROWS);
    }
  }

  private boolean isHeaderOrRow(String key) {
    return values.likeness() == Likeness.ROW
        || IntStream.range(0, csv.width())
            .anyMatch(place -> ColumnNames.canonical(csv.text(place)).equals(key));
  }

  void checkHeader() {
    if (anyField(place -> swallowsRows(place, /* isHeader= */ true))) {
      throw new BadFileException(sheet.input().name(), csv.line(), SWALLOWED_ROWS);
    }
  }

  void checkRow() {
    if (anyField(place -> swallowsRows(place, /* isHeader= */ false))) {
      throw new BadFieldException(SWALLOWED_ROWS);
    }
  }

  private boolean anyField(IntPredicate isDoubtful) {
    for (int place = 0; place < csv.width() && !sheet.layout().isMultiline(); place++) {
      if (csv.spansLines(place) && isDoubtful.test(place)) {
        return true;
      }
    }
    return false;
  }

  private boolean swallowsRows(int place, boolean isHeader) {
    int first = csv.field(place)[0];
    boolean isDitto = first == '\r' || first == '\n' || first == csv.separator();
    boolean isFreeText = used.get(place) && (isHeader || !isStandard);
    if (isFreeText && !isDitto) {
      return false;
    }
    int fullWidth = Math.min(csv.width(), csv.namedWidth());
    List<Line> lines = csv.withoutQuotes(place, piece -> read(piece, fullWidth));
    boolean isProse = csv.isProse(place);
    return ((!isProse || csv.hasSpacedField()) && hasTwoWholeLines(lines, isHeader))
        || (isStandard
            && !sheet.isLossSafe()
            && (hasALaterRow(lines, isHeader, isProse)
                || (!isHeader && hasTwoNumberedLines(lines, place))));
  }

  private Line read(String piece, int fullWidth) {
    Likeness likeness = values.likeness();
    return new Line(
        csv.width(),
        piece.indexOf(csv.separator()) >= 0,
        shape.isLongEnough() && values.areWhole(),
        likeness == Likeness.ROW || (likeness == Likeness.TEXTS && csv.width() >= fullWidth),
        isSkipped.getAsBoolean(),
        used.get(0) && likeness.compareTo(Likeness.TEXTS) >= 0 && LIKE_A_NUMBER.test(csv.text(0)));
  }

  /** Of which one is a row. The other may be a product's line, or a row with a mistake. */
  private boolean hasTwoWholeLines(List<Line> lines, boolean isHeader) {
    Line first = lines.getFirst();
    boolean mayEndEarly =
        !isHeader && first.width > 1 && (sheet.layout().isRagged() || first.isSkipped);
    long whole =
        IntStream.range(0, lines.size())
            .filter(
                i ->
                    lines.get(i).isEvidentRow
                        || lines.get(i).width == csv.width()
                        || (i == 0 && mayEndEarly))
            .count();
    return whole > 1 && lines.stream().anyMatch(Line::isEvidentRow);
  }

  /**
   * How the lines are spelt counts only if the first is no line by itself. A later one with no
   * separator would need a part's number that ends in a quote.
   */
  private boolean hasALaterRow(List<Line> lines, boolean isHeader, boolean isProse) {
    Line first = lines.getFirst();
    boolean standsAlone =
        isHeader
            ? first.width >= used.length()
            : first.wouldBeTaken || (first.isSkipped && first.width > 1);
    return lines.stream()
        .skip(1)
        .filter(Line::wouldBeTaken)
        .anyMatch(
            line -> line.hasSeparator ? standsAlone || !isProse : standsAlone && !used.get(0));
  }

  /** Where the first would be refused by itself, only their spelling tells them from prose. */
  private boolean hasTwoNumberedLines(List<Line> lines, int place) {
    return place > 0
        && LIKE_A_NUMBER.test(csv.text(0))
        && lines.stream().skip(1).anyMatch(line -> line.hasSeparator && line.beginsWithANumber);
  }
}
