package org.peerlog.supply.feed.csv;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.FileEnd;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Sends each of a bill's lines in a section that names its unit. Sections follow one another, so
 * lines with a unit wait here, up to a bound, and counts of pieces go straight on.
 */
final class UnitSections {
  private static final int MOST_BYTES = 8 << 20;
  private static final int LINE_BYTES = 240;
  private static final int OPTION_CHARACTERS = 4_000;

  private record Line(int number, Value[] row) {}

  private final Feed.Output output;
  private final Sheet sheet;
  private final Map<String, String> options;
  private final Map<String, List<Line>> waiting = new LinkedHashMap<>();
  private final DivisorRows divisors;
  private long bytes;
  private long paidBytes;
  private @Nullable RowSink pieces;

  UnitSections(Feed.Output output, Sheet sheet, Map<String, String> options, DivisorRows divisors)
      throws IOException {
    this.output = output;
    this.sheet = sheet;
    this.options = options;
    this.divisors = divisors;
    pieces = start(options); // Even an empty file has a section.
  }

  void accept(int line, Value[] row, String unit) throws IOException {
    if (divisors.bytes() > MOST_BYTES) {
      flush();
    }
    if (unit.isEmpty()) {
      pieces = pieces == null ? start(options) : pieces;
      pieces.accept(line, row);
      return;
    }
    waiting.computeIfAbsent(unit, _ -> new ArrayList<>()).add(new Line(line, row));
    bytes += LINE_BYTES + SizeLimits.textBytes(row, row.length);
    Fuel.spend(0, Math.max(0, bytes - paidBytes));
    paidBytes = Math.max(paidBytes, bytes);
    if (bytes > MOST_BYTES) {
      flush();
    }
  }

  /** Call it after the file's last line. */
  void flush() throws IOException {
    for (Map.Entry<String, List<Line>> group : waiting.entrySet()) {
      Map<String, String> withUnit = new HashMap<>(options);
      withUnit.put(SectionOptions.UNIT, group.getKey());
      RowSink section = start(withUnit);
      for (Line line : group.getValue()) {
        section.accept(line.number, line.row);
      }
    }
    divisors.sendTo(output);
    pieces = null;
    waiting.clear();
    bytes = 0;
  }

  /** See {@link SectionOptions#ENDS_INSIDE}. */
  void endInside(Value assembly) throws IOException {
    Map<String, String> all = new HashMap<>(options);
    all.put(SectionOptions.ENDS_INSIDE, assembly.toString());
    if (sheet.layout().isIndented()) {
      all.put(SectionOptions.INDENTED, "true");
    }
    var _ = start(all);
  }

  void send(FileEnd end) throws IOException {
    Map<String, String> all = new HashMap<>(options);
    all.putAll(end.asOptions());
    var _ = start(all);
  }

  /** Sends them as an option of sections that have no rows, with tabs between them. */
  void sendNames(String option, Collection<String> names) throws IOException {
    Iterator<String> rest = names.iterator();
    do {
      var some = new StringJoiner("\t");
      while (rest.hasNext() && some.length() <= OPTION_CHARACTERS) {
        some.add(rest.next());
      }
      Map<String, String> all = new HashMap<>(options);
      all.put(option, some.toString());
      var _ = start(all);
    } while (rest.hasNext());
  }

  private RowSink start(Map<String, String> all) throws IOException {
    return output.start(sheet.relation(), sheet.input().name(), all);
  }
}
