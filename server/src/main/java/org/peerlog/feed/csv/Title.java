package org.peerlog.feed.csv;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a title from a row that stands above its header, in a file of texts alone, where any line
 * would read as a row.
 */
final class Title {
  private static final int WORDS_OF_A_PHRASE = 3;

  /**
   * One of the file's first lines.
   *
   * @param key its field in the first column that is read
   * @param filled how many of its fields have something in them
   */
  record Line(int number, String key, int filled) {
    int words() {
      return key.split("\\s+", -1).length;
    }
  }

  private Title() {}

  /**
   * A title is set off by an empty line, or is a phrase among single words. Failing that, it must
   * be unlike the rows, and stand where no sorting would have put it.
   *
   * @param lines the first that are not empty, with the header
   */
  static boolean isEvident(int number, List<Line> lines, int headerLine) {
    List<Line> from = lines.stream().filter(each -> each.number >= number).toList();
    List<Line> rows = lines.stream().filter(each -> each.number > headerLine).toList();
    Line line = from.getFirst();
    boolean isSetOff = from.size() - rows.size() <= headerLine - number;
    boolean isWordier = line.words() > 1 && rows.stream().allMatch(row -> row.words() == 1);
    boolean isSparser = rows.stream().allMatch(row -> row.filled > line.filled);
    return isSetOff
        || (isWordier && line.words() >= WORDS_OF_A_PHRASE)
        || ((line.words() > 1 || isSparser) && !isSorted(from));
  }

  private static boolean isSorted(List<Line> lines) {
    return Stream.of(Comparator.<String>naturalOrder(), String.CASE_INSENSITIVE_ORDER)
        .flatMap(order -> Stream.of(order, order.reversed()))
        .anyMatch(
            order ->
                IntStream.range(1, lines.size())
                    .allMatch(i -> order.compare(lines.get(i - 1).key, lines.get(i).key) <= 0));
  }
}
