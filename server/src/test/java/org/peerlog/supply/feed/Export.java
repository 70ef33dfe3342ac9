package org.peerlog.supply.feed;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.csv.Feed;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Input;
import org.peerlog.supply.feed.csv.Notes;

/** Files that acme reads under the standard rules. A bar ends a line. */
final class Export {
  private static final Program RULES = Program.parse(StandardRules.text());
  private static final Value ACME = Value.of("acme");

  /** Each row is its relation and its values, with spaces between them. */
  record Reading(List<String> rows, String mistakes, String remarks) {}

  private final Path folder;
  private final Map<String, Input> data = new TreeMap<>();
  private final Map<String, Input> tables = new TreeMap<>();
  private final Input mapping;

  Export(Path folder, String mapping) throws IOException {
    this.folder = folder;
    this.mapping = write("erp.conf", mapping);
  }

  Export file(String name, String text) throws IOException {
    data.put(name, write(name, text));
    return this;
  }

  Export table(String name, String text) throws IOException {
    tables.put(name, write(name, text));
    return this;
  }

  Reading sync() throws IOException {
    return read(true);
  }

  Reading load() throws IOException {
    return read(false);
  }

  private Reading read(boolean isSync) throws IOException {
    Set<Value> members = Set.of(ACME, Value.of("rivet-co"), Value.of("bolt-co"));
    var feed = new Feed(RULES, ACME, members, Date.of(LocalDate.of(2027, 1, 4)), isSync);
    List<String> rows = new ArrayList<>();
    var _ =
        feed.read(
            new FeedFiles(List.copyOf(data.values()), null, mapping, tables::get),
            (relation, _, _) ->
                (_, row) ->
                    rows.add(
                        Stream.of(row)
                            .map(Value::toString)
                            .collect(joining(" ", relation + " ", ""))));
    return new Reading(rows, text(feed.mistakes()), text(feed.remarks()));
  }

  private static String text(Notes notes) {
    return notes.first().stream()
        .map(note -> note.source() + ":" + note.line() + ": " + note.message())
        .collect(joining("\n"));
  }

  private Input write(String name, String text) throws IOException {
    Path path = Files.createTempFile(folder, "export", null);
    return new Input(name, Files.writeString(path, text.replace('|', '\n')));
  }
}
