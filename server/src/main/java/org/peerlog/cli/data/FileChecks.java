package org.peerlog.cli.data;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.http.format.CsvRows;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.language.error.InvalidException;
import org.peerlog.value.Numeric;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Looks through CSV files of the standard relations, before any is sent, for rows that a peer would
 * take and that would then make an audit wrong. Its memory does not grow with the files.
 */
final class FileChecks {
  private static final Set<String> IDENTIFIERS =
      Set.of("id", "assembly", "part", "supplier", "standard");

  /**
   * White space and what else can't be seen, such as a no-break space or a byte order mark. The
   * ranges are the rest of Unicode's default ignorable code points, and the blank Braille pattern.
   */
  private static final Pattern INVISIBLE =
      Pattern.compile(
          "[\\p{Z}\\p{Cc}\\p{Cf}\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}"
              + "\\x{2065}\\x{2800}\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{FFF0}-\\x{FFF8}"
              + "\\x{E0000}-\\x{E0FFF}]");

  private final Messages mistakes = new Messages();
  private final Messages warnings = new Messages();

  /** The first few, and how many there are. */
  private static final class Messages {
    private static final int MOST_SHOWN = 10;

    private final List<String> shown = new ArrayList<>();
    private long count;

    @FormatMethod
    void add(String file, int line, @FormatString String problem, Object... arguments) {
      if (count++ < MOST_SHOWN) {
        shown.add(Screen.harmless(file + ":" + line + ": " + problem.formatted(arguments)));
      }
    }

    void print() {
      shown.forEach(Screen::note);
      if (count > MOST_SHOWN) {
        Screen.note("and %d more.".formatted(count - MOST_SHOWN));
      }
    }
  }

  /**
   * @param name what messages call the file
   * @throws Failure if the peer would refuse a row
   */
  void check(String name, Path file, List<Column> columns) throws IOException {
    int quantity = columns.stream().map(Column::name).toList().indexOf("quantity");
    try (InputStream in = Files.newInputStream(file);
        var repeated = new RepeatedLines(quantity < 0 ? 0 : Files.size(file))) {
      var csv = new CsvRows(in, columns);
      while (csv.nextRow() instanceof Value[] row) {
        for (int i = 0; i < row.length; i++) {
          if (row[i] instanceof Text text && IDENTIFIERS.contains(columns.get(i).name())) {
            checkIdentifier(name, csv.line(), columns.get(i).name(), text.toString());
          }
        }
        if (quantity >= 0) {
          repeated.add(row, csv.line());
          if (row[quantity] instanceof Numeric number && number.compareTo(Value.of(0)) < 0) {
            warnings.add(
                name,
                csv.line(),
                "warning: the quantity %s is negative, so the part and all inside it get no total",
                number);
          }
        }
      }
      repeated.forEach(
          (line, first) ->
              mistakes.add(
                  name,
                  line,
                  "this repeats line %d, and the two would count as one; write one line with the"
                      + " sum of their quantities",
                  first));
    } catch (InvalidException e) {
      int line = e.diagnostic().span() == null ? 1 : e.diagnostic().span().line();
      throw Failure.badInput(
          "%s:%d: %s\nNothing was loaded.".formatted(name, line, e.diagnostic().message()));
    }
  }

  private void checkIdentifier(String file, int line, String column, String text) {
    if (text.isEmpty()
        || isInvisible(text.codePointAt(0))
        || isInvisible(text.codePointBefore(text.length()))) {
      if (text.codePoints().allMatch(FileChecks::isInvisible)) {
        mistakes.add(file, line, "%s is blank; fill it in, or delete the line", column);
      } else {
        mistakes.add(
            file,
            line,
            "%s \"%s\" starts or ends with a space or an invisible character, so it would match"
                + " nothing; remove that",
            column,
            text);
      }
    }
  }

  private static boolean isInvisible(int point) {
    return (point <= ' ' || point > '~') && INVISIBLE.matcher(Character.toString(point)).matches();
  }

  /** Prints what was found, and refuses to go on after a mistake unless forced. */
  void conclude(boolean isForced) {
    warnings.print();
    mistakes.print();
    if (mistakes.count > 0 && !isForced) {
      throw Failure.badInput(
          "nothing was loaded, because of %s. Fix the files, or use --force to load them as they are."
              .formatted(Screen.count(mistakes.count, "mistake")));
    }
  }
}
