package org.peerlog.feed.csv;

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
import org.peerlog.feed.SectionOptions;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.error.InvalidException;
import org.peerlog.value.Date;
import org.peerlog.value.Value;

/**
 * One reading of a load's files, which gives the rows to store and notes what is wrong. What it
 * keeps in memory is paid for as {@link org.peerlog.memory.Fuel}.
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
  private final Notes mistakes = new Notes();
  private final Notes remarks = new Notes();
  private final Map<String, IndentedBills> indented = new HashMap<>();
  private final PartUnits units = new PartUnits();

  /**
   * @param rules the peer's, of which only the declarations matter
   * @param today the day on which a line must be valid
   */
  public Feed(Program rules, Value self, Set<Value> members, Date today) {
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
    try {
      Mapping mapping =
          files.mapping() instanceof Input file ? Mapping.read(file, declared) : Mapping.none();
      Set<Path> tableFiles = readTables(files, mapping);
      if (mistakes.first().isEmpty()) {
        for (Sheet sheet : sheets(files, mapping, tableFiles)) {
          read(sheet, output);
        }
      }
    } catch (BadFileException e) {
      e.addTo(mistakes);
    }
    return mistakes.first().isEmpty();
  }

  private Set<Path> readTables(FeedFiles files, Mapping mapping) throws IOException {
    Set<Path> paths = new HashSet<>();
    for (String table : List.of(CrossReference.VENDORS, CrossReference.PARTS)) {
      if (!declared.containsKey(table) && mapping.tableFile(table) instanceof String name) {
        Input file = files.tables().apply(name);
        if (file == null) {
          throw new BadFileException(
              name, 0, "the mapping file names this table, which is missing");
        }
        paths.add(file.path());
        List<Column> columns = requireNonNull(CrossReference.TABLES.get(table));
        read(
            new Sheet(file, table, columns, mapping.layout(table)),
            (_, _, _) -> (_, row) -> tables.add(table, row));
      }
    }
    return paths;
  }

  private List<Sheet> sheets(FeedFiles files, Mapping mapping, Set<Path> tableFiles) {
    List<Sheet> sheets = new ArrayList<>();
    Set<Path> seen = new HashSet<>();
    for (Input file : files.data()) {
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
        for (String relation : relations) {
          List<Column> columns = requireNonNull(declared.get(relation));
          sheets.add(new Sheet(file, relation, columns, mapping.layout(relation)));
        }
      }
    }
    if (sheets.isEmpty()) {
      throw new BadFileException("", 0, "there is no file for any relation");
    }
    return sheets;
  }

  private List<String> claiming(Input file, Mapping mapping) {
    List<String> claims = mapping.claiming(file).stream().filter(declared::containsKey).toList();
    return claims.isEmpty() ? named(stem(file)) : claims;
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
    try {
      file.refuseOtherFormats(sheet.layout().encoding());
      try (CsvFile csv = CsvFile.open(file, sheet.layout(), wanted(sheet))) {
        var reader = new RowReader(csv, sheet, today);
        csv.skipTitle(reader::readsAsRow);
        readRows(sheet, reader, output);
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
    String file = sheet.input().name();
    String ignored = reader.ignored().stream().limit(MOST_NAMED_COLUMNS).collect(joining(", "));
    if (!ignored.isEmpty()) {
      boolean hasMore = reader.ignored().size() > MOST_NAMED_COLUMNS;
      remarks.add(file, 0, "ignoring the columns " + ignored + (hasMore ? " and others" : ""));
    }
    String repeated = sheet.layout().repeated();
    Map<String, String> options =
        Map.of(
            SectionOptions.REPEATED,
            repeated.isEmpty() ? SectionOptions.REFUSE : repeated,
            SectionOptions.IGNORED,
            ignored.substring(0, Math.min(ignored.length(), 500)));
    IndentedBills bills =
        sheet.layout().isIndented()
            ? indented.computeIfAbsent(sheet.relation(), _ -> new IndentedBills(mistakes))
            : null;
    long leftOut =
        new SheetReader(sheet, reader, output, options, tables, bills, units).readAll(mistakes);
    if (leftOut > 0) {
      remarks.add(
          file,
          0,
          "leaving %d %s out of %s, as the mapping file says"
              .formatted(leftOut, leftOut == 1 ? "line" : "lines", sheet.relation()));
    }
  }
}
