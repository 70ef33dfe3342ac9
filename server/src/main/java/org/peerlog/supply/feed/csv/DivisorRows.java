package org.peerlog.supply.feed.csv;

import java.util.List;
import java.util.Map;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.supply.rules.StandardRelease;

/** What the quantities that had to be rounded were divided by, so that totals can be exact. */
final class DivisorRows extends RowsBesideBills {
  private static final String COLUMNS = "[assembly: text, part: text, divisor: decimal]";

  DivisorRows(Sheet sheet, Map<String, List<Column>> declared) {
    super(sheet, Layout.PER, StandardRelease.DIVISORS, COLUMNS, declared);
  }
}
