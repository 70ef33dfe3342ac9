package org.peerlog.supply.feed.csv;

import java.util.List;
import java.util.Map;
import org.peerlog.datalog.language.ast.Declaration.Column;

/**
 * The lines that a file of bills gives for later days. They are stored beside the bills, so that no
 * audit of such a day passes without them.
 */
final class ComingLines extends RowsBesideBills {
  private static final String COLUMNS = "[assembly: text, part: text, supplier: text, day: date]";

  ComingLines(Sheet sheet, Map<String, List<Column>> declared) {
    super(sheet, Layout.VALID_FROM, "coming_line", COLUMNS, declared);
  }
}
