package org.peerlog.supply.feed.csv;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Refuses a line that was cut short, whose fields a stray separator has moved, or in which stray
 * quotes have swallowed other lines.
 */
final class LineShape {
  private static final String SWALLOWED_ROWS =
      "a quote on this line is closed on a later one, so any rows between them would be lost;"
          + " double the quote and put its field in quotes, or if the field does have several"
          + " lines, say multiline = true in the mapping file";

  private final CsvFile csv;
  private final Sheet sheet;
  private final ColumnContract contract;
  private final BitSet needed;
  private final int namedWidth;

  /** Whether a line that is moved by one field could still be taken for a row. */
  private final boolean mayHideAShift;

  private long fullLines;
  private long shortLines;
  private int narrowest = Integer.MAX_VALUE;
  private int widest;
  private int widestLine;

  /**
   * @param needed the places of the columns that are read
   * @param isTested whether any of them decides if a line is taken
   */
  LineShape(CsvFile csv, Sheet sheet, ColumnContract contract, BitSet needed, boolean isTested) {
    this.csv = csv;
    this.sheet = sheet;
    this.contract = contract;
    this.needed = needed;
    this.namedWidth = csv.namedWidth();
    this.mayHideAShift =
        isTested || needed.cardinality() < (isRagged() ? needed.length() : namedWidth);
  }

  /**
   * Two stray quotes, as in {@code "big bolt} and later {@code 1/2"}, make one field of all the
   * lines between them. Only a member's own relations store texts of several lines.
   */
  void checkQuotes() {
    for (int place = 0; place < csv.width() && !sheet.layout().isMultiline(); place++) {
      if (csv.spansLines(place) && (sheet.hasContract() || !needed.get(place) || isDitto(place))) {
        throw new BadFileException(sheet.input().name(), csv.line(), SWALLOWED_ROWS);
      }
    }
  }

  /** With no separator between its quotes, a title hides no row that needs two fields. */
  void checkQuotesOfTitle() {
    if (sheet.isList()
        || IntStream.range(0, csv.width())
            .anyMatch(place -> csv.text(place).indexOf(csv.separator()) >= 0)) {
      checkQuotes();
    }
  }

  void check() {
    int width = csv.width();
    if (!sheet.hasContract() && hasSurplus() && (!isRagged() || mayHideAShift)) {
      throw new BadFieldException(shifted());
    }
    narrowest = Math.min(narrowest, width);
    if (width > widest && csv.value(width - 1).isEmpty() && !contract.isIgnored(width - 1)) {
      widest = width;
      widestLine = csv.line();
    }
    if (width >= namedWidth) {
      fullLines++;
      return;
    }
    boolean breaksOff = csv.lacksLineEnd() && fullLines > 0 && shortLines == 0;
    shortLines++;
    if (!isRagged() && (width < needed.length() || breaksOff)) {
      throw new BadFieldException(
          "the line ends before %s; fill it in, or if the file was cut short, export it again"
              .formatted(csv.nameOf(Math.max(width, needed.nextSetBit(width)))));
    }
  }

  /** An empty field beyond the header is a column if all lines have it, and otherwise a shift. */
  void checkEnd() {
    if (widest > csv.header().size()
        && (narrowest < widest || fullLines == 1)
        && mayHideAShift
        && !isRagged()) {
      throw new BadFileException(sheet.input().name(), widestLine, shifted());
    }
  }

  private boolean isDitto(int place) {
    int first = csv.field(place)[0];
    return first == '\r' || first == '\n' || first == csv.separator();
  }

  private boolean hasSurplus() {
    return csv.width() > namedWidth
        && IntStream.range(namedWidth, csv.width())
            .anyMatch(place -> !CsvFile.isBlank(csv.field(place)));
  }

  private boolean isRagged() {
    return sheet.layout().isRagged();
  }

  private String shifted() {
    return "the line has more than %d fields; put quotes around any field that has a \"%s\" in it"
        .formatted(namedWidth, csv.separator());
  }
}
