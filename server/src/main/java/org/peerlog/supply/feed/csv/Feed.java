package org.peerlog.supply.feed.csv;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.SectionOptions;

/**
 * One reading of a load's files, which gives the rows to store and notes what is wrong. What it
 * keeps in memory is paid for as {@link org.peerlog.datalog.memory.Fuel}.
 */
public final class Feed {
  /** Where the rows go. */
  public interface Output {
    /**
     * Begins the rows of one file for one relation.
     *
     * @param options the {@link SectionOptions}
     */
    RowSink start(String relation, String file, Map<String, String> options) throws IOException;
  }

  private static final int MOST_NAMED_COLUMNS = 30;

  private final Map<String, List<Column>> declared = new TreeMap<>();
  private final CrossReference tables;
  private final Date today;
  private final boolean isSync;
  private final Notes mistakes = new Notes();
  private final Notes remarks = new Notes();
  private final Map<String, IndentedBills> indented = new HashMap<>();
  private final UnknownColumns unknown = new UnknownColumns();
  private final SummedLines summed = new SummedLines();
  private @Nullable Manifest manifest;

  /**
   * @param rules the peer's, of which only the declarations matter
   * @param today the day on which a line must be valid
   * @param isSync whether the files are meant to be the whole of what the mapping file describes
   */
  public Feed(Program rules, Value self, Set<Value> members, Date today, boolean isSync) {
    this.isSync = isSync;
    for (Relation relation : rules.relations()) {
      if (relation.declaration() instanceof Declaration declaration) {
        declared.put(relation.name(), declaration.columns());
      }
    }
    this.tables = new CrossReference(self, members);
    this.today = today;
  }

  public Notes mistakes() {
    return mistakes;
  }

  /** The columns and rows that were left out. */
  public Notes remarks() {
    return remarks;
  }

  /**
   * Returns whether there was no mistake. Otherwise, the rows that were given out are not the
   * files', and must not be saved.
   */
  public boolean read(FeedFiles files, Output output) throws IOException {
    Mapping mapping = Mapping.none();
    try {
      mapping = files.mapping() instanceof Input file ? Mapping.read(file, declared) : mapping;
      Set<Path> tableFiles = readTables(files, mapping);
      if (mistakes.first().isEmpty()) {
        for (Sheet sheet : sheets(files, mapping, tableFiles)) {
          read(sheet, output);
        }
        if (!tables.numbersWithAlternatives().isEmpty()) {
          remarks.add(
              mapping.filePattern(CrossReference.PARTS),
              0,
              "auditing every source of %s, each with the whole quantity"
                  .formatted(listed(tables.numbersWithAlternatives())));
        }
        if (manifest != null) {
          manifest.reportMissing(isSync ? mistakes : remarks);
        }
      }
    } catch (BadFileException e) {
      e.addTo(mistakes);
    }
    unknown.report(mapping, mistakes);
    return mistakes.first().isEmpty();
  }

  private Set<Path> readTables(FeedFiles files, Mapping mapping) throws IOException {
    Set<Path> paths = new HashSet<>();
    for (String table : List.of(Manifest.TABLE, CrossReference.VENDORS, CrossReference.PARTS)) {
      if (!declared.containsKey(table) && mapping.tableFile(table) instanceof String name) {
        Input file = table.equals(Manifest.TABLE) ? manifestAmong(files, mapping) : null;
        file = file == null ? files.tables().apply(name) : file;
        if (file == null) {
          throw new BadFileException(
              name, 0, "the mapping file names this table, which is missing");
        }
        paths.add(file.path());
        List<Column> columns = requireNonNull(Mapping.TABLES.get(table));
        var sheet =
            new Sheet(file, table, columns, mapping.layout(table, file), /* hasContract= */ true);
        if (table.equals(Manifest.TABLE)) {
          var listed = new Manifest(file);
          read(sheet, (_, _, _) -> listed::add);
          manifest = listed;
        } else {
          tables.begin(table);
          read(sheet, (_, _, _) -> (_, row) -> tables.add(table, row));
        }
      }
    }
    return paths;
  }

  /** A manifest is exported with the files, so one among them outranks one beside the mapping. */
  private static @Nullable Input manifestAmong(FeedFiles files, Mapping mapping) {
    return files.data().stream()
        .filter(file -> mapping.claiming(file).contains(Manifest.TABLE))
        .findFirst()
        .orElse(null);
  }

  private List<Sheet> sheets(FeedFiles files, Mapping mapping, Set<Path> tableFiles)
      throws IOException {
    List<Sheet> sheets = new ArrayList<>();
    Set<Path> seen = new HashSet<>();
    for (Input file : files.data()) {
      if (manifest != null && manifest.isIn(file)) {
        continue;
      }
      String name = files.into() instanceof String into ? into : stem(file);
      List<String> relations = files.into() == null ? claiming(file, mapping) : named(name);
      if (relations.isEmpty() && !tableFiles.contains(file.path())) {
        throw new BadFileException(
            file.name(),
            0,
            "there is no stored relation `%s`; name the file for one of these, or say which with --into or the mapping file: %s"
                .formatted(name, String.join(", ", declared.keySet())));
      }
      if (seen.add(file.path())) {
        relations.forEach(relation -> sheets.add(sheet(file, relation, mapping)));
      }
    }
    if (sheets.isEmpty()) {
      throw new BadFileException("", 0, "there is no file for any relation");
    }
    for (String section : mapping.sections()) {
      if (declared.containsKey(section)
          && sheets.stream().noneMatch(sheet -> sheet.relation().equals(section))) {
        String pattern = mapping.filePattern(section);
        String lack =
            "the mapping file reads %s from %s, which is not among the files"
                .formatted(section, pattern.isEmpty() ? section + ".csv" : pattern);
        String file = requireNonNull(files.mapping()).name();
        if (isSync && files.into() == null) {
          mistakes.add(
              file,
              0,
              lack
                  + "; give it, even if it has no rows, or use a mapping file without that"
                  + " section");
        } else {
          remarks.add(file, 0, lack);
        }
      }
    }
    return sheets;
  }

  private Sheet sheet(Input file, String relation, Mapping mapping) {
    List<Column> columns = requireNonNull(declared.get(relation));
    Layout layout = mapping.layout(relation, file);
    return new Sheet(file, relation, columns, layout, Sheet.isStandard(relation, columns));
  }

  /** The sections that name the file, and the relation that it is named for. */
  private List<String> claiming(Input file, Mapping mapping) throws IOException {
    List<String> claims = new ArrayList<>(mapping.claiming(file));
    claims.retainAll(declared.keySet());
    for (String own : named(stem(file))) {
      boolean namesNoFile = mapping.filePattern(own).isEmpty();
      if (claims.isEmpty() || (namesNoFile && mapping.sections().contains(own))) {
        claims.add(own);
      } else if (namesNoFile && hasColumnsOf(sheet(file, own, mapping))) {
        throw new BadFileException(
            file.name(),
            0,
            ("the mapping file reads it as %s, but it has the name and columns of %s; say %s.file ="
                    + " \"%s\" to read it as both, or rename it")
                .formatted(String.join(" and ", claims), own, own, file.baseName()));
      }
    }
    return claims;
  }

  private boolean hasColumnsOf(Sheet sheet) throws IOException {
    try {
      CsvFile.open(sheet.input(), sheet.layout(), wanted(sheet)).close();
      return true;
    } catch (BadFileException | CharacterCodingException _) {
      return false;
    }
  }

  private List<String> named(String name) {
    return declared.containsKey(name)
        ? List.of(name)
        : declared.keySet().stream().filter(name::equalsIgnoreCase).limit(1).toList();
  }

  private static String stem(Input file) {
    return file.baseName().replaceFirst("\\..*", "");
  }

  private void read(Sheet sheet, Output output) throws IOException {
    Input file = sheet.input();
    List<Object> stamp = file.stamp();
    if (manifest != null) {
      manifest.noteGiven(file);
    }
    try {
      file.refuseOtherFormats(sheet.layout().encoding());
      try (CsvFile csv = CsvFile.open(file, sheet.layout(), wanted(sheet))) {
        var reader = new RowReader(csv, sheet, today);
        try {
          reader.skipTitle();
          readRows(sheet, reader, output);
        } finally {
          unknown.add(sheet, reader.contract().breaches());
        }
        if (manifest != null) {
          manifest.check(file, reader.rows(), declared.containsKey(sheet.relation()));
        }
      }
    } catch (BadFileException e) {
      e.addTo(mistakes);
    } catch (InvalidException e) {
      if (e.diagnostic().span() == null) {
        throw e;
      }
      var place = e.diagnostic().span();
      mistakes.add(
          file.name(),
          place.line(),
          "field %d: %s".formatted(place.column(), e.diagnostic().message()));
    } catch (CharacterCodingException _) {
      mistakes.add(
          file.name(),
          0,
          "it is not %s text; correct the mapping file's encoding"
              .formatted(sheet.layout().encoding()));
    }
    if (!stamp.equals(file.stamp())) {
      mistakes.add(file.name(), 0, "it changed while it was read; wait until its export has ended");
    }
  }

  private List<String> wanted(Sheet sheet) {
    Set<String> optional = new HashSet<>();
    if (sheet.layout().isIndented()) {
      optional.add("assembly");
    }
    if (sheet.relation().equals("bom") && tables.hasParts()) {
      optional.add("supplier");
    }
    return RowReader.wanted(sheet.columns(), sheet.layout(), optional);
  }

  private void readRows(Sheet sheet, RowReader reader, Output output) throws IOException {
    String repeated = sheet.layout().repeated();
    Map<String, String> options =
        Map.of(SectionOptions.REPEATED, repeated.isEmpty() ? SectionOptions.REFUSE : repeated);
    IndentedBills bills =
        sheet.layout().isIndented()
            ? indented.computeIfAbsent(sheet.relation(), _ -> new IndentedBills(mistakes))
            : null;
    var coming = new ComingLines(sheet, declared);
    var divisors = new DivisorRows(sheet, declared);
    new SheetReader(sheet, reader, output, options, tables, bills, divisors, summed)
        .readAll(mistakes, coming, manifest != null);
    coming.sendTo(output);
    List<String> ignored = reader.contract().passedOver();
    if (!ignored.isEmpty()) {
      remarks.add(sheet.input().name(), 0, "ignoring the columns " + listed(ignored));
    }
    reader.leftOut().report(sheet, remarks);
  }

  private static String listed(List<String> names) {
    return names.stream().limit(MOST_NAMED_COLUMNS).collect(joining(", "))
        + (names.size() > MOST_NAMED_COLUMNS ? " and others" : "");
  }
}
