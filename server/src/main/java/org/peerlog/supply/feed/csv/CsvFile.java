package org.peerlog.supply.feed.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.feed.ColumnNames;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.text.CsvScanner;

/**
 * The fields of a file's rows, below its header. The header is the first row that has all the
 * wanted names, and its separator is the file's. Empty rows are passed over.
 */
final class CsvFile implements Closeable {
  private static final int MOST_TITLE_ROWS = 50;
  private static final int LONGEST_NAME = 200;
  private static final int MOST_ROW_BYTES = 256 << 10;

  /** What a field takes beside its bytes. */
  private static final int FIELD_BYTES = 16;

  /** A row with so many of the header's names is a header. */
  private static final int NAMES_OF_A_HEADER = 3;

  private static final NumberStyle PLAIN_NUMBERS = requireNonNull(NumberStyle.like("1234.5"));
  private static final byte[] EMPTY = {};

  private final Input input;
  private final Layout layout;
  private final InputStream in;
  private final char separator;
  private final CsvScanner scanner;
  private final BitSet quoted = new BitSet();

  /** The places of the columns, by their canonical names. */
  private final Map<String, Integer> places = new HashMap<>();

  /** The {@link #sketch} of each name in the header. */
  private final BitSet sketches = new BitSet();

  private List<byte[]> fields = new ArrayList<>();
  private List<String> header = List.of();
  private List<String> names = List.of();
  private int headerLine;

  /** One of the file's first lines, and one of its fields. */
  record Glimpse(int line, String key, boolean isBelowHeader) {}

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
    this.layout = layout;
    this.in = input.openAsUtf8(layout.encoding());
    this.separator = separator;
    this.scanner = new CsvScanner(in, separator, /* isLenient= */ true);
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
    file.names = namesOf(header);
    for (int place = 0; place < header.size(); place++) {
      String name = ColumnNames.canonical(file.nameOf(place));
      file.places.putIfAbsent(name, place);
      file.sketches.set(sketch(file.nameOf(place).getBytes(UTF_8)));
    }
    file.headerLine = layout.header().isEmpty() ? best.line : 0;
    return file;
  }

  List<String> header() {
    return header;
  }

  /** The name of a column, which may be beyond the header. */
  String nameOf(int place) {
    return place < names.size() ? names.get(place) : numbered(place);
  }

  /** A column is known by its number if it has no name of its own that a mapping file can give. */
  private static List<String> namesOf(List<String> header) {
    Set<String> taken = new HashSet<>(List.of("", Layout.ALL));
    List<String> names = new ArrayList<>();
    for (String name : header) {
      boolean isOwn = name.length() <= LONGEST_NAME && taken.add(ColumnNames.canonical(name));
      names.add(isOwn ? name : numbered(names.size()));
    }
    return names;
  }

  private static String numbered(int place) {
    return "column " + (place + 1);
  }

  /** The number of columns up to the last that has a name in the header. */
  int namedWidth() {
    int width = header.size();
    while (width > 0 && header.get(width - 1).isEmpty()) {
      width--;
    }
    return width;
  }

  /** The place of a column, or -1. */
  int find(String name) {
    return places.getOrDefault(ColumnNames.canonical(name), -1);
  }

  /** Refuses a later column that has the name of one of these. */
  void refuseNamesakes(BitSet read) {
    for (int place = 0; place < header.size(); place++) {
      int first = find(header.get(place));
      if (first >= 0 && first < place && read.get(first)) {
        throw new BadFileException(
            input.name(),
            headerLine,
            "columns %d and %d are both called %s; rename one"
                .formatted(first + 1, place + 1, nameOf(first)));
      }
    }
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
        quoted.set(fields.size(), scanner.isQuoted());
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

  /** As the mapping file's values are compared with it: empty if it counts as blank. */
  String value(int place) {
    String text = Identifiers.normalized(text(place));
    return layout.blanks().contains(text) ? "" : text;
  }

  /** A number that a client wrote from its value is not in the style of the member's files. */
  NumberStyle numberStyle(int place) {
    return input.isFrame() && place >= 0 && !quoted.get(place) && field(place).length > 0
        ? PLAIN_NUMBERS
        : layout.numbers();
  }

  boolean lacksLineEnd() {
    return scanner.endsInput();
  }

  /**
   * Whether this row is the header again, as where files were joined or a report has pages.
   *
   * @param isRow tells a row whose values only happen to be names of columns
   * @throws BadFileException if it is another header, so that all below it would be misread
   */
  boolean repeatsHeader(BooleanSupplier isRow) {
    int likeNames = 0;
    for (byte[] field : fields) {
      likeNames += field.length > 0 && sketches.get(sketch(field)) ? 1 : 0;
    }
    if (likeNames == 0 || input.isFrame()) {
      return false;
    }
    if (namedWidth() == 1) {
      return text(0).replace("\uFEFF", "").equals(header.getFirst());
    }
    Set<String> repeated = new HashSet<>();
    boolean isSame = likeNames > 1;
    for (int place = 0; likeNames > 1 && place < Math.max(width(), header.size()); place++) {
      String name = ColumnNames.canonical(text(place));
      isSame &= name.equals(place < header.size() ? ColumnNames.canonical(header.get(place)) : "");
      if (name.length() > 1 && places.containsKey(name)) {
        repeated.add(name);
      }
    }
    if (!isSame
        && repeated.size() >= Math.min(namedWidth(), NAMES_OF_A_HEADER)
        && !isRow.getAsBoolean()) {
      throw new BadFileException(
          input.name(),
          line(),
          "this is a second header, with other columns than the first; give each export as a file"
              + " of its own");
    }
    return isSame;
  }

  /** Its last two bytes without their case: a cheap test that most fields fail. */
  private static int sketch(byte[] field) {
    int end = field.length;
    while (end > 1 && field[end - 1] == ' ') {
      end--;
    }
    return (end < 2 ? 0 : (field[end - 2] & 0xDF) << Byte.SIZE) | (field[end - 1] & 0xDF);
  }

  /** Whether quotes make one field of several of the file's lines. */
  boolean spansLines(int place) {
    return quoted.get(place) && !input.isFrame() && hasLineBreak(field(place));
  }

  private static boolean hasLineBreak(byte[] field) {
    for (byte next : field) {
      if (next == '\n' || next == '\r') {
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
        List<String> texts = IntStream.range(0, width()).mapToObj(this::text).toList();
        Fuel.spend(texts.size() + given.size() + wanted.size(), 0);
        Set<String> has =
            namesOf(given.isEmpty() ? texts : given).stream()
                .map(ColumnNames::canonical)
                .collect(Collectors.toSet());
        List<String> missing =
            wanted.stream().filter(name -> !has.contains(ColumnNames.canonical(name))).toList();
        var candidate = new Candidate(missing, line(), texts, separator);
        best = candidate.isBetterThan(best) ? candidate : best;
      }
    } catch (InvalidException _) {
      // With another separator than the file's, its quotes are out of place.
    }
    return best;
  }

  /** Goes to the next line above the header. Once there is none, it has gone past the header. */
  boolean nextAboveHeader() throws IOException {
    return headerLine > 0 && next() && line() < headerLine;
  }

  /** Whether the current line has as much in it as a header of several columns. */
  boolean isAsFullAsHeader() {
    long named = header.stream().filter(name -> !name.isEmpty()).count();
    return named > 2 && filled() >= named;
  }

  /** The first lines that are not empty, with the header. */
  List<Glimpse> firstLines(int keyPlace) throws IOException {
    List<Glimpse> lines = new ArrayList<>();
    try (var again = new CsvFile(input, layout, separator)) {
      while (lines.size() < 2 * MOST_TITLE_ROWS && again.next()) {
        String key = "%.100s".formatted(again.text(keyPlace));
        lines.add(new Glimpse(again.line(), key, again.line() > headerLine));
      }
    }
    return lines;
  }

  /** How many of the current line's fields have something in them. */
  int filled() {
    return (int) fields.stream().filter(field -> !isBlank(field)).count();
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
