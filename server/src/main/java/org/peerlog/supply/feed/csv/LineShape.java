package org.peerlog.supply.feed.csv;

import java.util.BitSet;

/** Refuses a line that was cut short, or whose fields a stray separator has moved. */
final class LineShape {
  private final CsvFile csv;
  private final boolean isRagged;
  private final BitSet needed;
  private final boolean isTested;
  private final int namedWidth;

  private long fullLines;
  private long shortLines;

  /**
   * @param needed the places of the columns that are read, or whose names suggest that they matter
   * @param isTested whether any of them decides if a line is taken
   */
  LineShape(CsvFile csv, Layout layout, BitSet needed, boolean isTested) {
    this.csv = csv;
    this.isRagged = layout.isRagged();
    this.needed = needed;
    this.isTested = isTested;
    this.namedWidth = csv.namedWidth();
  }

  /** Whether the line reaches every column that it must. */
  boolean isLongEnough() {
    return isRagged || csv.width() >= needed.length();
  }

  void check() {
    int width = csv.width();
    if (width > namedWidth && mayBeShifted(width)) {
      throw new BadFieldException(
          "the line has more than %d fields; put quotes around any field that has a \"%s\" in it"
              .formatted(namedWidth, csv.separator()));
    }
    if (width >= namedWidth) {
      fullLines++;
      return;
    }
    boolean breaksOff = csv.lacksLineEnd() && fullLines > 0 && shortLines == 0;
    shortLines++;
    if (!isRagged && (width < needed.length() || breaksOff)) {
      throw new BadFieldException(
          "the line ends before %s; fill it in, or if the file was cut short, export it again"
              .formatted(csv.nameOf(Math.max(width, needed.nextSetBit(width)))));
    }
  }

  private boolean mayBeShifted(int width) {
    boolean hasSurplus = false;
    for (int place = namedWidth; place < width; place++) {
      hasSurplus |= !CsvFile.isBlank(csv.field(place));
    }
    return isRagged
        ? hasSurplus && (isTested || needed.cardinality() < needed.length())
        : hasSurplus
            || (width > csv.header().size() && (isTested || needed.cardinality() < namedWidth));
  }
}
