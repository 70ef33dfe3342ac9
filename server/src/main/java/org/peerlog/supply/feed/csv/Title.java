package org.peerlog.supply.feed.csv;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells a title from a row that stands above its header, by the lines around it. */
final class Title {
  private static final int WORDS_OF_A_PHRASE = 3;
  private static final int FIELDS_OF_A_ROW = 3;

  private final List<Line> lines;
  private final List<Line> from;
  private final List<Line> rows;
  private final Line line;

  /**
   * One of the file's first lines.
   *
   * @param key its field in the first column that is read
   * @param starts how its first fields begin, since the file may be sorted by any of them
   * @param filled how many of its fields have something in them
   * @param sharesAValue whether one of its fields is the same as in the line that is judged
   */
  record Line(int number, String key, List<String> starts, int filled, boolean sharesAValue) {
    int words() {
      return key.split("\\s+", -1).length;
    }

    boolean hasSmallLetter() {
      return key.codePoints().anyMatch(Character::isLowerCase);
    }

    boolean mentions(String name) {
      return Stream.of(key.split("\\s+", -1))
          .anyMatch(word -> word.equalsIgnoreCase(name) || word.equalsIgnoreCase(name + "s"));
    }
  }

  /**
   * @param number that of the line to judge
   * @param lines the first that are not empty, with the header
   */
  Title(int number, List<Line> lines, int headerLine) {
    this.lines = lines;
    from = lines.stream().filter(each -> each.number >= number).toList();
    rows = lines.stream().filter(each -> each.number > headerLine).toList();
    line = from.getFirst();
  }

  /**
   * Whether it alone begins with a label, such as "Date:", or an empty line parts it from the
   * header, in a file that has none after every line.
   */
  boolean isSetOff() {
    if (line.key.endsWith(":") && rows.stream().noneMatch(row -> row.key.endsWith(":"))) {
      return true;
    }
    int usualStep = lines.size() > 2 ? steps(lines).min().orElseThrow() : 1;
    return steps(from.subList(0, from.size() - rows.size())).anyMatch(step -> step > usualStep);
  }

  /** For a line that would be a row, but for a bad day or number. */
  boolean resemblesTheRows() {
    return rows.isEmpty()
        ? line.filled >= FIELDS_OF_A_ROW
        : rows.stream().anyMatch(Line::sharesAValue);
  }

  /**
   * For a file of texts alone, where any line would read as a row. A title names its relation,
   * calls itself a list, or is a phrase among single words. Failing that, it must be unlike the
   * rows, and stand where no sorting would have put it.
   *
   * @param isLossSafe whether a lost row could only add findings. If not, a phrase too must stand
   *     so, whichever column the file were sorted by
   */
  boolean isEvident(String relation, boolean isLossSafe) {
    if (aloneMentions(relation) || aloneMentions("list")) {
      return true;
    }
    boolean isPhrase =
        line.words() >= WORDS_OF_A_PHRASE && rows.stream().allMatch(row -> row.words() == 1);
    return (isPhrase || (isUnlikeTheRows() && !isSortedBy(Line::key)))
        && (isLossSafe || !isSortedByAnyColumn());
  }

  /** Any two lines are in some order, so it takes three. */
  private boolean isSortedByAnyColumn() {
    return from.size() > 2
        && (isSortedBy(Line::key)
            || IntStream.range(0, line.starts.size())
                .filter(
                    place -> rows.stream().map(row -> row.starts.get(place)).distinct().count() > 1)
                .anyMatch(place -> isSortedBy(each -> each.starts.get(place))));
  }

  private boolean aloneMentions(String name) {
    return line.mentions(name)
        && !rows.isEmpty()
        && rows.stream().noneMatch(row -> row.mentions(name));
  }

  private boolean isUnlikeTheRows() {
    if (rows.stream().allMatch(row -> row.filled > line.filled)) {
      return line.words() > 1 || line.hasSmallLetter();
    }
    return rows.stream().allMatch(row -> row.words() < line.words())
        || (line.words() > 1
            && line.hasSmallLetter()
            && rows.stream().noneMatch(Line::hasSmallLetter));
  }

  private static IntStream steps(List<Line> lines) {
    return IntStream.range(1, lines.size()).map(i -> lines.get(i).number - lines.get(i - 1).number);
  }

  private boolean isSortedBy(Function<Line, String> column) {
    List<String> fields = from.stream().map(column).toList();
    return Stream.of(Comparator.<String>naturalOrder(), String.CASE_INSENSITIVE_ORDER)
        .flatMap(order -> Stream.of(order, order.reversed()))
        .anyMatch(order -> fields.stream().sorted(order).toList().equals(fields));
  }
}
