package org.peerlog.feed.csv;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.peerlog.feed.SectionOptions;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.memory.Fuel;
import org.peerlog.value.SizeLimits;
import org.peerlog.value.Value;

/**
 * The lines that a file of bills gives for later days. They are stored beside the bills, so that no
 * audit of such a day passes without them.
 */
final class ComingLines implements RowSink {
  private static final String RELATION = "coming_line";
  private static final String COLUMNS = "[assembly: text, part: text, supplier: text, day: date]";
  private static final int LINE_BYTES = 240;

  private record Line(int number, Value[] row) {}

  private final Sheet sheet;
  private final boolean areStored;
  private final List<Line> lines = new ArrayList<>();

  ComingLines(Sheet sheet, Map<String, List<Column>> declared) {
    this.sheet = sheet;
    this.areStored =
        sheet.relation().equals("bom")
            && sheet.layout().columns().containsKey(Layout.VALID_FROM)
            && String.valueOf(declared.get(RELATION)).equals(COLUMNS);
  }

  boolean areStored() {
    return areStored;
  }

  @Override
  public void accept(int line, Value[] row) {
    Fuel.spend(0, LINE_BYTES + SizeLimits.textBytes(row, row.length));
    lines.add(new Line(line, row));
  }

  /** Even with no lines there is a section, so that a sync removes those of an earlier file. */
  void sendTo(Feed.Output output) throws IOException {
    if (areStored) {
      RowSink section =
          output.start(
              RELATION, sheet.input().name(), Map.of(SectionOptions.REPEATED, SectionOptions.ONE));
      for (Line line : lines) {
        section.accept(line.number, line.row);
      }
    }
  }
}
