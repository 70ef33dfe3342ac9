package org.peerlog.feed.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.peerlog.http.format.CsvScanner;
import org.peerlog.language.error.InvalidException;
import org.peerlog.memory.Fuel;

/**
 * The fields of a file's rows, below its header. The header is the first row that has all the
 * wanted names, and its separator is the file's. Empty rows are passed over.
 */
final class CsvFile implements Closeable {
  private static final int MOST_TITLE_ROWS = 50;
  private static final int MOST_ROW_BYTES = 256 << 10;

  /** What a field takes beside its bytes. */
  private static final int FIELD_BYTES = 16;

  private static final byte[] EMPTY = {};

  private final Input input;
  private final InputStream in;
  private final char separator;
  private final CsvScanner scanner;
  private final List<byte[]> fields = new ArrayList<>();
  private List<String> header = List.of();
  private int headerLine;

  /** A row that may be the header. Lower is better, in the order of the components. */
  private record Candidate(List<String> missing, int line, List<String> names, char separator) {
    boolean isBetterThan(Candidate other) {
      if (missing.size() != other.missing.size()) {
        return missing.size() < other.missing.size();
      }
      return line != other.line ? line < other.line : names.size() > other.names.size();
    }
  }

  private CsvFile(Input input, Layout layout, char separator) throws IOException {
    this.input = input;
    this.in = input.openAsUtf8(layout.encoding());
    this.separator = separator;
    this.scanner = new CsvScanner(in, separator, /* allowsBareQuotes= */ true);
  }

  /**
   * @param wanted the names that the header must have
   */
  static CsvFile open(Input input, Layout layout, List<String> wanted) throws IOException {
    var best = new Candidate(wanted, Integer.MAX_VALUE, List.of(), ',');
    for (int i = 0; i < layout.separators().length(); i++) {
      try (var trial = new CsvFile(input, layout, layout.separators().charAt(i))) {
        best = trial.bestHeader(layout.header(), wanted, best);
      }
    }
    if (best.names.isEmpty()) {
      throw new BadFileException(
          input.name(),
          0,
          "there is no header; it needs one with %s, even if it has no rows"
              .formatted(String.join(", ", wanted)));
    }
    List<String> header = layout.header().isEmpty() ? best.names : layout.header();
    if (!best.missing.isEmpty()) {
      throw new BadFileException(
          input.name(),
          best.line,
          ("the header lacks %s; it has %s. Rename the columns, or give their names in a"
                  + " mapping file%s")
              .formatted(
                  String.join(", ", best.missing),
                  String.join(", ", header.stream().limit(40).toList()),
                  layout.encoding().equals(UTF_8)
                      ? ""
                      : ". If this file is not %s, give its section its own encoding"
                          .formatted(layout.encoding())));
    }
    var file = new CsvFile(input, layout, best.separator);
    file.header = header;
    file.headerLine = layout.header().isEmpty() ? best.line : 0;
    return file;
  }

  /** A column's name without its case, and with one underscore for each run of spaces. */
  static String canonical(String name) {
    return name.replace("\uFEFF", "")
        .replaceAll("(?U)[\\s_-]+", " ")
        .strip()
        .replace(' ', '_')
        .toLowerCase(Locale.ROOT);
  }

  List<String> header() {
    return header;
  }

  /** The place of a column, or -1. */
  int find(String name) {
    int[] places =
        IntStream.range(0, header.size())
            .filter(i -> canonical(header.get(i)).equals(canonical(name)))
            .toArray();
    if (places.length > 1) {
      throw new BadFileException(
          input.name(),
          headerLine,
          "columns %d and %d are both called %s; rename one"
              .formatted(places[0] + 1, places[1] + 1, name));
    }
    return places.length == 0 ? -1 : places[0];
  }

  char separator() {
    return separator;
  }

  /**
   * Goes to the next row that has something in it.
   *
   * @throws InvalidException if its quotes are wrong, so that the rest can't be read either
   */
  boolean next() throws IOException {
    while (scanner.nextRow()) {
      fields.clear();
      boolean isEmpty = true;
      boolean hasMore = true;
      long bytes = 0;
      while (hasMore) {
        hasMore = scanner.nextField();
        byte[] field = Arrays.copyOf(scanner.field(), scanner.length());
        isEmpty = isEmpty && isBlank(field);
        fields.add(field);
        bytes += FIELD_BYTES + field.length;
        if (bytes > MOST_ROW_BYTES) {
          throw scanner.invalid(
              "the line is too long", "leave out the columns that are not needed");
        }
      }
      Fuel.spend(fields.size(), 0);
      if (!isEmpty) {
        return true;
      }
    }
    return false;
  }

  int line() {
    return scanner.place().line();
  }

  int width() {
    return fields.size();
  }

  /** Empty if the row stops short of it. */
  byte[] field(int place) {
    return place < 0 || place >= fields.size() ? EMPTY : fields.get(place);
  }

  /** Without the spaces around it. */
  String text(int place) {
    return new String(field(place), UTF_8).strip();
  }

  /** Whether this row is the header again, as where files were joined or a report has pages. */
  boolean repeatsHeader() {
    return fields.size() == header.size()
        && IntStream.range(0, header.size())
            .allMatch(i -> text(i).replace("\uFEFF", "").equals(header.get(i)));
  }

  /**
   * Whether a field holds what would be whole rows. Two stray quotes in one column, as in {@code
   * "big bolt} and later {@code 1/2"}, make one field of all the lines between them.
   */
  boolean swallowsRows() {
    for (byte[] field : fields) {
      int breaks = 0;
      int separators = 0;
      for (byte next : field) {
        breaks += next == '\n' ? 1 : 0;
        separators += next == separator ? 1 : 0;
      }
      if (breaks > 0 && separators == breaks * (fields.size() - 1)) {
        return true;
      }
    }
    return false;
  }

  static boolean isBlank(byte[] field) {
    for (byte next : field) {
      if (next != ' ' && next != '\t') {
        return false;
      }
    }
    return true;
  }

  private Candidate bestHeader(List<String> given, List<String> wanted, Candidate soFar)
      throws IOException {
    Candidate best = soFar;
    try {
      for (int row = 0; row <= (given.isEmpty() ? MOST_TITLE_ROWS : 0) && next(); row++) {
        List<String> names = IntStream.range(0, width()).mapToObj(this::text).toList();
        List<String> has =
            (given.isEmpty() ? names : given).stream().map(CsvFile::canonical).toList();
        List<String> missing = wanted.stream().filter(w -> !has.contains(canonical(w))).toList();
        var candidate = new Candidate(missing, line(), names, separator);
        best = candidate.isBetterThan(best) ? candidate : best;
      }
    } catch (InvalidException _) {
      // With another separator than the file's, its quotes are out of place.
    }
    return best;
  }

  /**
   * Goes past the header. A line above it that is as full, or reads as a row, is no title, but was
   * sorted there.
   */
  void skipTitle(BooleanSupplier readsAsRow) throws IOException {
    long named = header.stream().filter(name -> !name.isEmpty()).count();
    while (headerLine > 0 && next() && line() < headerLine) {
      if ((named > 2 && fields.stream().filter(field -> !isBlank(field)).count() >= named)
          || readsAsRow.getAsBoolean()) {
        throw new BadFileException(
            input.name(),
            line(),
            "this looks like a row, but the header is below it, on line %d; put the header first"
                .formatted(headerLine));
      }
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
