package org.peerlog.supply.feed;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;

/**
 * How a file ends, by which the node's checks can tell that it was cut short. It travels as the
 * options of a section that has no rows.
 *
 * @param start a hash of the names that its first row begins with; empty if it has no row
 * @param rows the fields of its last row, if it has one. In an indented bill, those of the rows
 *     that this is inside come first
 * @param marks one for its last line, and one for each row after that, which the mapping file
 *     leaves out; of very many, only the last. A row keeps its mark when it comes to be left out
 * @param isVouchedFor whether a manifest or a closing line vouches for the number of its rows
 */
public record FileEnd(
    String start,
    List<List<String>> rows,
    List<String> marks,
    boolean lacksLineEnd,
    boolean isVouchedFor) {
  private static final String START = "first_row";
  private static final String ROWS = "last_rows";
  private static final String LACKS_LINE_END = "lacks_line_end";
  private static final String MARKS = "last_marks";
  private static final String VOUCHED_FOR = "vouched_for";
  private static final int MOST_CHARACTERS = 4_000;

  public static FileEnd of(
      Value @Nullable [] first,
      Stream<Value[]> rows,
      List<String> marks,
      boolean lacksLineEnd,
      boolean isVouchedFor) {
    String start =
        first == null
            ? ""
            : Integer.toHexString(fieldsOf(first).stream().limit(2).toList().hashCode());
    return new FileEnd(
        start, rows.map(FileEnd::fieldsOf).toList(), marks, lacksLineEnd, isVouchedFor);
  }

  public static List<String> fieldsOf(Value[] row) {
    return Stream.of(row)
        .map(value -> Identifiers.normalized(value.toString()).replaceAll("[\\t\\n]", " "))
        .toList();
  }

  /** Null unless they are those of such a section. */
  public static @Nullable FileEnd in(Map<String, String> options) {
    return options.get(ROWS) instanceof String text
        ? new FileEnd(
            options.getOrDefault(START, ""),
            Stream.of(text.split("\n", -1))
                .filter(row -> !row.isEmpty())
                .map(row -> List.of(row.split("\t", -1)))
                .toList(),
            Stream.of(options.getOrDefault(MARKS, "").split("\\s"))
                .filter(mark -> !mark.isEmpty())
                .toList(),
            options.containsKey(LACKS_LINE_END),
            options.containsKey(VOUCHED_FOR))
        : null;
  }

  /** That of its very last row; empty if it has none. */
  public String lastMark() {
    return marks.isEmpty() ? "" : marks.getLast();
  }

  /** Whether the row with that mark comes after its last line, and so is left out. */
  public boolean endsByLeavingOut(String mark) {
    return marks.lastIndexOf(mark) >= (rows.isEmpty() ? 0 : 1);
  }

  /** Of very long rows, only as many of the last as fit. */
  public Map<String, String> asOptions() {
    String text =
        rows.stream().map(row -> String.join("\t", row)).collect(joining("\n", "\n", "\n"));
    Map<String, String> options = new HashMap<>();
    options.put(
        ROWS, text.substring(text.indexOf('\n', Math.max(0, text.length() - MOST_CHARACTERS))));
    options.put(START, start);
    options.put(MARKS, String.join(" ", marks));
    if (lacksLineEnd) {
      options.put(LACKS_LINE_END, "true");
    }
    if (isVouchedFor) {
      options.put(VOUCHED_FOR, "true");
    }
    return options;
  }
}
