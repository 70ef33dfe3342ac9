package org.peerlog.supply.feed.csv;

import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Counts a file's rows as its exporter would: the lines below the header that have something in
 * them, also those that the mapping file leaves out.
 *
 * <p>Invariant: a file that should have a closing line ends with it, and has the rows that it says.
 */
final class RowCount {
  private final CsvFile csv;
  private final String file;
  private final ClosingLine closing;

  /** Whether dashes can't be a row's values. */
  private final boolean knowsColumns;

  private long rows;
  private boolean isBelowHeader = true;
  private boolean isClosed;

  RowCount(CsvFile csv, Sheet sheet) {
    this.csv = csv;
    this.file = sheet.input().name();
    this.closing = sheet.layout().closingLine();
    this.knowsColumns = sheet.hasContract();
  }

  /** Counts the current line, unless it is the closing line, or dashes that underline a header. */
  boolean takesAsRow() {
    if (isClosed) {
      throw new BadFileException(
          file, csv.line(), "this line is below the closing line; give each export as a file");
    }
    boolean isUnderline = isBelowHeader && knowsColumns && isAllDashes();
    isBelowHeader = false;
    OptionalLong stated = closing.isExpected() ? closing.countIn(csv) : OptionalLong.empty();
    isClosed = stated.isPresent();
    if (stated.orElse(rows) != rows) {
      throw new BadFileException(
          file, csv.line(), mismatch(rows, "its closing line", "" + stated.orElseThrow()));
    }
    rows += isClosed || isUnderline ? 0 : 1;
    return !isClosed && !isUnderline;
  }

  /** The current line is the header again. */
  void passHeader() {
    isBelowHeader = true;
  }

  /** Call it at the end of the file. */
  void end() {
    if (closing.isExpected() && !isClosed) {
      throw new BadFileException(
          file,
          0,
          ("it does not end with the closing line \"%s\", so it may have been cut short; export it"
                  + " again, or if it never has one, give its section closing_line = \"\"")
              .formatted(closing));
    }
  }

  long rows() {
    return rows;
  }

  boolean isClosed() {
    return isClosed;
  }

  static String mismatch(long rows, String witness, String stated) {
    return ("it has %d %s, but %s says %s; export it again. Every line below the header counts,"
            + " also one that the mapping file leaves out")
        .formatted(rows, rows == 1 ? "row" : "rows", witness, stated);
  }

  private boolean isAllDashes() {
    return IntStream.range(0, Math.max(csv.width(), csv.namedWidth()))
            .allMatch(place -> csv.text(place).matches("-*"))
        && csv.text(0).length() > 1;
  }
}
