package org.peerlog.supply.feed.csv;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/**
 * An export's own list of its files, with the number of rows in each. Files are known by their
 * names, without folders or case.
 *
 * <p>Invariant: a load is taken only if each of its files is listed with the rows that it has, so
 * neither a file nor the list can be cut between two lines unseen.
 */
final class Manifest {
  static final String TABLE = "manifest";
  static final List<Column> COLUMNS =
      List.of(new Column("file", Type.TEXT), new Column("rows", Type.INT));

  private static final int ENTRY_BYTES = 256;

  private record Entry(String file, Value rows, int line) {}

  private final Input source;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final Set<String> seen = new HashSet<>();

  Manifest(Input source) {
    this.source = source;
    seen.add(key(source.name()));
  }

  void add(int line, Value[] row) {
    var entry = new Entry(row[0].toString(), row[1], line);
    Fuel.spend(0, ENTRY_BYTES + 4L * entry.file.length());
    if (entries.putIfAbsent(key(entry.file), entry) instanceof Entry first) {
      throw new BadFieldException(
          "line %d lists %s already; give each file a name of its own, and list it once"
              .formatted(first.line, first.file));
    }
  }

  boolean isIn(Input file) {
    return file.path().equals(source.path());
  }

  /** Call it for each file of the load, whether or not it can be read. */
  void noteGiven(Input file) {
    seen.add(key(file.name()));
  }

  /**
   * @param mustBeListed false for a table that is kept with the mapping file, and not exported
   */
  void check(Input file, long rows, boolean mustBeListed) {
    Entry entry = entries.get(key(file.name()));
    if (entry == null && mustBeListed) {
      throw new BadFileException(
          file.name(),
          0,
          ("the manifest %s does not list it, so nothing shows that it is whole; export both again,"
                  + " or add its line to the manifest")
              .formatted(source.name()));
    }
    if (entry != null && !entry.rows.equals(Value.of(rows))) {
      throw new BadFileException(
          file.name(),
          0,
          RowCount.mismatch(
              rows,
              "line %d of the manifest %s".formatted(entry.line, source.name()),
              entry.rows.toString()));
    }
  }

  /** Notes each listed file that the load lacks. */
  void reportMissing(Notes notes) {
    entries.forEach(
        (key, entry) -> {
          if (!seen.contains(key)) {
            notes.add(
                source.name(),
                entry.line,
                ("the manifest lists %s, which is not among the files; give it, or if it is not"
                        + " for Peerlog, list it under manifest.skip in the mapping file")
                    .formatted(entry.file));
          }
        });
  }

  private static String key(String path) {
    int folderEnd = Math.max(path.lastIndexOf('/'), path.lastIndexOf('\\'));
    return path.substring(folderEnd + 1).strip().toLowerCase(Locale.ROOT);
  }
}
