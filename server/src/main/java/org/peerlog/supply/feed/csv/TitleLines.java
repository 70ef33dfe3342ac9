package org.peerlog.supply.feed.csv;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.supply.feed.csv.CsvFile.Glimpse;
import org.peerlog.supply.feed.csv.RowValues.Likeness;

/**
 * Tells a title from a row that sorting has put above its header. A title is a line that can't be a
 * row, or that stands apart from the rows.
 */
final class TitleLines {
  private final CsvFile csv;
  private final Sheet sheet;
  private final int keyPlace;
  private final int rowWidth;
  private final List<String> phrases = new ArrayList<>();

  /**
   * @param keyPlace that of the first column that is read
   * @param rowWidth how many fields it takes to reach all that are read
   */
  TitleLines(CsvFile csv, Sheet sheet, int keyPlace, int rowWidth) {
    this.csv = csv;
    this.sheet = sheet;
    this.keyPlace = keyPlace;
    this.rowWidth = rowWidth;
  }

  /** Refuses the current line, unless it is a title. */
  void check(Likeness likeness) throws IOException {
    if (!isTitle(likeness)) {
      throw new BadFileException(
          sheet.input().name(),
          csv.line(),
          ("this looks like a row, but the header is below it; put the header first. If it is a"
                  + " title, %s, or say skip { \"%s\" = \"%s\" } in the mapping file")
              .formatted(
                  likeness == Likeness.ROW ? "delete it" : "add an empty line below it",
                  csv.nameOf(keyPlace),
                  csv.text(keyPlace)));
    }
  }

  private boolean isTitle(Likeness likeness) throws IOException {
    if (likeness == Likeness.ROW) {
      return false;
    }
    boolean isTooShort = csv.width() < rowWidth && !sheet.layout().isRagged();
    boolean isBanner = csv.filled() == 1 && (likeness == Likeness.BAD_ROW || !sheet.isList());
    if (csv.filled() > 1
        && sheet.hasContract()
        && !sheet.isLossSafe()
        && !sheet.layout().isIndented()) {
      phrases.add(csv.value(keyPlace)); // It may be a row that is short, or has a bad value.
    }
    if (isTooShort || isBanner || (likeness == Likeness.NO_ROW && !csv.isAsFullAsHeader())) {
      return true;
    }
    List<Glimpse> lines = csv.firstLines(keyPlace);
    List<String> keys = lines.stream().filter(Glimpse::isBelowHeader).map(Glimpse::key).toList();
    String key = csv.text(keyPlace);
    boolean isLabel = key.endsWith(":") && keys.stream().noneMatch(each -> each.endsWith(":"));
    boolean isPhrase = key.contains(" ") && keys.stream().noneMatch(each -> each.contains(" "));
    if (isLabel || isSetOff(lines) || (isPhrase && sheet.isList() && sheet.isLossSafe())) {
      return true;
    }
    return isPhrase
        && sheet.hasContract()
        && sheet.relation().equals("product")
        && key.codePoints().anyMatch(Character::isLowerCase)
        && phrases.add(csv.value(keyPlace));
  }

  /** The first fields of the titles that could be rows, and must name none of the peer's parts. */
  List<String> phrases() {
    return phrases;
  }

  /** Whether an empty line parts it from the header, in a file that has none after every line. */
  private boolean isSetOff(List<Glimpse> lines) {
    int usualStep = lines.size() > 2 ? steps(lines).min().orElseThrow() : 1;
    List<Glimpse> toHeader =
        lines.stream().filter(each -> each.line() >= csv.line() && !each.isBelowHeader()).toList();
    return steps(toHeader).anyMatch(step -> step > usualStep);
  }

  private static IntStream steps(List<Glimpse> lines) {
    return IntStream.range(1, lines.size()).map(i -> lines.get(i).line() - lines.get(i - 1).line());
  }
}
