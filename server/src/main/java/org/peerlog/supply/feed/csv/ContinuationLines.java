package org.peerlog.supply.feed.csv;

import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.datalog.language.ast.Declaration.Column;

/**
 * Some exports give a name only on the first of its lines. So where a row too few could hide a
 * finding, no mapping may leave a line out for a blank name while the rest of its row is there.
 */
final class ContinuationLines {
  private final CsvFile csv;
  private final Sheet sheet;
  private final int[] places;
  private final List<String> names;

  /**
   * @param places for each of the relation's columns, its place in the file, or -1
   */
  ContinuationLines(CsvFile csv, Sheet sheet, int[] places) {
    this.csv = csv;
    this.sheet = sheet;
    this.places = places;
    this.names = sheet.columns().stream().map(Column::name).toList();
  }

  /**
   * Call it for a line below one that was taken, if only blanks would leave it out.
   *
   * @param place of such a blank
   */
  void refuse(int place) {
    if (!sheet.hasContract()
        || sheet.isLossSafe()
        || Mapping.TABLES.containsKey(sheet.relation())) {
      return;
    }
    for (int column = 0; column < places.length; column++) {
      boolean leads = column == 0 && !sheet.layout().isIndented();
      if ((leads || places[column] == place) && isBlank(column) && goesOnAfter(column)) {
        throw new BadFieldException(
            ("%s is blank, but the rest of the row is there, so the line may go with the one above,"
                    + " and can't be left out for that; export it with every field filled in")
                .formatted(csv.nameOf(places[column])));
      }
    }
  }

  /** A product's own line has no quantity, a line of text no supplier, and a group no value. */
  private boolean goesOnAfter(int blank) {
    if (sheet.relation().equals("bom")) {
      return !isBlank(names.indexOf("quantity"))
          && (isFilled(names.indexOf("part")) || isFilled(names.indexOf("supplier")));
    }
    return !names.get(blank).equals("value")
        && (names.get(blank).equals("input_lot")
            || IntStream.range(blank + 1, places.length).anyMatch(this::isFilled));
  }

  private boolean isBlank(int column) {
    return places[column] >= 0 && !isFilled(column);
  }

  private boolean isFilled(int column) {
    return !csv.value(places[column]).isEmpty();
  }
}
