package org.peerlog.supply.bills;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.value.Value;

/**
 * The sources of a peer's rows: its files, or a product's document. The relation {@code imported}
 * records them, in six kinds of row, and no audit reads it.
 *
 * <ul>
 *   <li>A line of {@code bom} and a source that gave it. A line with no such row is the files'.
 *   <li>{@code (number, "", list, 0, "")}: the files do not give that number's row in {@code part},
 *       {@code raw}, {@code product} or {@code outside}. Which documents do follows from their
 *       lines, and from the next kind.
 *   <li>{@code (number, "", statement, 0, product)}: what a document says that no line shows.
 *   <li>{@code (number, "", "was bought from S", 0, "")}: whose bill it is, after an import has
 *       dropped the line that said so.
 *   <li>{@code (product, "", "has version V of N", 0, "")} and {@code "was written at T"}: the
 *       {@link Edition} of its last document.
 *   <li>{@code (number, "", mark, 0, "")}: {@link #HAS_STATEMENTS}, {@link #STATES_CONTENTS},
 *       {@link #RAW_IN_DOUBT} or {@link #RAW_BY_FILES}.
 *   <li>{@code (product, "", "had the documents D…", 0, "")}: see {@link FormerDocuments}.
 *   <li>{@code ("", "", statement, 0, "")}: {@link #ENDS_A_FILE}.
 * </ul>
 *
 * <p>Under rules that do not declare the relation, every row counts as the files'.
 */
public final class Provenance {
  public static final String RELATION = "imported";

  /** In place of a product: a file, or any other write that is no import. */
  public static final String FILES = "";

  /** The statement that a part of the peer's contains nothing. */
  public static final String EMPTY = "is empty";

  /** The statement of a document that gives its product no line, or whose lines force replaced. */
  public static final String DESCRIBED = "is described";

  /** The statement that a part's maker is blank, so that it is the peer's only by default. */
  static final String MAKER_UNKNOWN = "has no known maker";

  /** Marks a product whose document's statements are recorded. Release 0.2.0 kept only lines. */
  public static final String HAS_STATEMENTS = "has its statements recorded";

  /** Marks a product whose document called parts empty for their contents, not dependencies. */
  static final String STATES_CONTENTS = "states what its empty parts contain";

  /**
   * Marks a row of {@code raw} that a document with no statements, or the files, may have given.
   */
  public static final String RAW_IN_DOUBT = "is raw by an unknown source";

  /** Marks a row of {@code raw} that would be in doubt, if the files had not given it since. */
  public static final String RAW_BY_FILES = "is raw by the files";

  /**
   * Begins the statement that a file of bills ended with a line. Its name, start and length follow,
   * and the line.
   */
  public static final String ENDS_A_FILE = "is the end of ";

  /** One row. Its line has no part if it is not about a line. */
  public record Entry(Line line, String source) {
    public boolean isOfALine() {
      return !line.part().isEmpty();
    }

    public boolean isOfADocument() {
      return !source.equals(FILES);
    }

    /** Whether the source is the document of that very assembly. */
    public boolean isOwnDocument() {
      return source.equals(number());
    }

    public String number() {
      return line.assembly();
    }

    public boolean says(String listOrStatement) {
      return !isOfALine() && line.supplier().equals(listOrStatement);
    }
  }

  private static final List<String> COLUMNS =
      List.of("assembly", "part", "supplier", "quantity", "product");
  private static final String BOUGHT_FROM = "was bought from ";
  private static final String HAS_VERSION = "has version ";
  private static final String WRITTEN_AT = "was written at ";
  private static final String HAD_DOCUMENTS = "had the documents ";
  private static final int SOURCE = 4;
  private static final Value NO_PART = Value.of("");

  private final StoredFacts stored;
  private final Edits edits;
  private final boolean isRecorded;
  private final boolean isEmpty;

  public Provenance(StoredFacts stored, Edits edits, boolean isRecorded) {
    this.stored = stored;
    this.edits = edits;
    this.isRecorded = isRecorded;
    this.isEmpty =
        !isRecorded
            || stored.isEmpty(RELATION)
            || stored.rows(RELATION).allMatch(row -> row[0].equals(NO_PART));
  }

  /** A member may have a relation of that name for something else. */
  public static boolean isDeclaredIn(Program rules) {
    return Tables.USUAL.areStandardIn(rules)
        && rules.relation(RELATION) instanceof Relation relation
        && relation.declaration() instanceof Declaration declaration
        && declaration.columns().stream().map(Declaration.Column::name).toList().equals(COLUMNS);
  }

  boolean isRecorded() {
    return isRecorded;
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  public Entry entry(Value[] row) {
    return new Entry(stored.line(row), row[SOURCE].toString());
  }

  /** They mean nothing unless the line is stored. */
  public Stream<Entry> entriesOf(Line line) {
    return entries(stored.row(line));
  }

  Stream<Entry> entriesOfBill(String assembly) {
    return entries(Value.of(assembly)).filter(Entry::isOfALine);
  }

  Stream<Entry> entriesOfDocument(String product) {
    return isEmpty ? Stream.empty() : stored.rowsWith(RELATION, SOURCE, product).map(this::entry);
  }

  /** The stored lines of an assembly that documents gave. */
  public Stream<Entry> importedLinesOf(String assembly) {
    return entriesOfBill(assembly).filter(entry -> entry.isOfADocument() && stored.has(entry.line));
  }

  /** Of a stored line. It is never empty. */
  List<String> sourcesOf(Line line) {
    List<String> sources = entriesOf(line).map(Entry::source).toList();
    return sources.isEmpty() ? List.of(FILES) : sources;
  }

  /** The products whose documents make a statement about a number. */
  public Stream<String> whoSays(String number, String statement) {
    return entries(Value.of(number), NO_PART, Value.of(statement)).map(Entry::source);
  }

  public boolean hasMark(String number, String mark) {
    return whoSays(number, mark).findAny().isPresent();
  }

  /** The non-members from which a number was bought, in lines that imports have dropped since. */
  Stream<String> formerSuppliers(String number) {
    return statementsAfter(BOUGHT_FROM, number);
  }

  private Stream<String> statementsAfter(String start, String number) {
    return entries(Value.of(number), NO_PART)
        .map(entry -> entry.line.supplier())
        .filter(statement -> statement.startsWith(start))
        .map(statement -> statement.substring(start.length()));
  }

  /** Whether a release after 0.3.0 has made this statement about a product. */
  static boolean showsALaterImport(String statement) {
    return statement.equals(STATES_CONTENTS)
        || statement.startsWith(HAS_VERSION)
        || statement.startsWith(WRITTEN_AT);
  }

  Edition editionOf(String product) {
    return new Edition(
        statementsAfter(HAS_VERSION, product)
            .map(text -> text.split(" of ", 2))
            .map(words -> new Edition.Serial(words[1], Long.parseLong(words[0])))
            .findAny()
            .orElse(null),
        statementsAfter(WRITTEN_AT, product).map(Instant::parse).findAny().orElse(null));
  }

  void setEdition(String product, Edition edition) {
    for (String start : List.of(HAS_VERSION, WRITTEN_AT)) {
      statementsAfter(start, product).forEach(rest -> set(product, start + rest, FILES, false));
    }
    if (edition.serial() instanceof Edition.Serial(String number, long version)) {
      set(product, HAS_VERSION + version + " of " + number, FILES, true);
    }
    if (edition.created() != null) {
      set(product, WRITTEN_AT + edition.created(), FILES, true);
    }
  }

  FormerDocuments formerDocumentsOf(String product) {
    return new FormerDocuments(
        statementsAfter(HAD_DOCUMENTS, product)
            .flatMap(rest -> Stream.of(rest.split(" ", -1)))
            .toList());
  }

  void setFormerDocuments(String product, FormerDocuments former) {
    statementsAfter(HAD_DOCUMENTS, product)
        .forEach(rest -> set(product, HAD_DOCUMENTS + rest, FILES, false));
    if (!former.digests().isEmpty()) {
      set(product, HAD_DOCUMENTS + String.join(" ", former.digests()), FILES, true);
    }
  }

  /** Of a product that is retired. */
  public void forgetDocument(String product) {
    retract(product, HAS_STATEMENTS);
    retract(product, STATES_CONTENTS);
    setEdition(product, Edition.UNKNOWN);
    setFormerDocuments(product, new FormerDocuments(List.of()));
  }

  void setFormerSupplier(String number, String supplier, boolean isOne) {
    set(number, BOUGHT_FROM + supplier, FILES, isOne);
  }

  /** Of a stored row of a list. */
  public boolean isFromFiles(String list, String number) {
    return whoSays(number, list).findAny().isEmpty();
  }

  public void setFromFiles(String list, String number, boolean isFromFiles) {
    set(number, list, FILES, !isFromFiles);
  }

  public void set(Line line, String source, boolean isGiven) {
    Value[] row = Arrays.copyOf(stored.row(line), SOURCE + 1);
    row[SOURCE] = Value.of(source);
    set(row, isGiven);
  }

  public void set(String number, String statement, String source, boolean isMade) {
    set(
        new Value[] {Value.of(number), NO_PART, Value.of(statement), Value.of(0), Value.of(source)},
        isMade);
  }

  private void set(Value[] row, boolean holds) {
    if (isRecorded && holds) {
      edits.add(RELATION, row);
    } else if (!isEmpty) {
      edits.remove(RELATION, row);
    }
  }

  /** Takes back a statement, whichever documents made it. */
  public void retract(String number, String statement) {
    whoSays(number, statement).forEach(source -> set(number, statement, source, false));
  }

  private Stream<Entry> entries(Value... start) {
    return isEmpty ? Stream.empty() : stored.rows(RELATION, start).map(this::entry);
  }
}
