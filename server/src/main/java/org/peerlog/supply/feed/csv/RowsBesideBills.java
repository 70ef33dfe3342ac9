package org.peerlog.supply.feed.csv;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.SectionOptions;

/** What a file of bills gives to another relation than {@code bom}. */
abstract class RowsBesideBills implements RowSink {
  private static final int LINE_BYTES = 240;

  private record Line(int number, Value[] row) {}

  private final Sheet sheet;
  private final String relation;
  private final boolean areStored;
  private final List<Line> lines = new ArrayList<>();
  private long bytes;
  private long paidBytes;

  /**
   * @param role the rows are stored only if the mapping file names a column for it
   */
  RowsBesideBills(
      Sheet sheet,
      String role,
      String relation,
      String columns,
      Map<String, List<Column>> declared) {
    this.sheet = sheet;
    this.relation = relation;
    this.areStored =
        sheet.relation().equals("bom")
            && sheet.layout().columns().containsKey(role)
            && String.valueOf(declared.get(relation)).equals(columns);
  }

  /** Of the rows that have not been sent. */
  long bytes() {
    return bytes;
  }

  boolean areStored() {
    return areStored;
  }

  @Override
  public void accept(int line, Value[] row) {
    bytes += LINE_BYTES + SizeLimits.textBytes(row, row.length);
    Fuel.spend(0, Math.max(0, bytes - paidBytes));
    paidBytes = Math.max(paidBytes, bytes);
    lines.add(new Line(line, row));
  }

  /** Even with no lines there is a section, so that a sync removes those of an earlier file. */
  void sendTo(Feed.Output output) throws IOException {
    if (areStored) {
      RowSink section =
          output.start(
              relation, sheet.input().name(), Map.of(SectionOptions.REPEATED, SectionOptions.ONE));
      for (Line line : lines) {
        section.accept(line.number, line.row);
      }
      lines.clear();
      bytes = 0;
    }
  }
}
