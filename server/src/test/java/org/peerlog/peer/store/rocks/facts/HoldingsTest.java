package org.peerlog.peer.store.rocks.facts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.NativeLibrary;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.Tuning;

class HoldingsTest {
  private final StoredIndex index =
      new StoredIndex(1, "r", List.of(0, 1), List.of(Type.TEXT, Type.TEXT));

  /** A write is on the disk a moment before a pack is told of it. */
  @Test
  void aWalkIgnoresWhatLaterVersionsHaveWritten(@TempDir Path folder) throws IOException {
    NativeLibrary.load();
    try (var tuning = new Tuning(1 << 20, 4 << 20);
        var database = new Database(folder, tuning, new StoreHealth(folder))) {
      write(database, 1, true, "a", "x");
      write(database, 2, true, "a", "y");
      write(database, 2, true, "b", "x");
      write(database, 3, false, "a", "x");
      assertThat(walk(database, 1)).containsExactly("a x");
      assertThat(walk(database, 2)).containsExactlyInAnyOrder("a x", "a y", "b x");
      assertThat(walk(database, 3)).containsExactlyInAnyOrder("a y", "b x");
    }
  }

  private void write(Database database, long version, boolean added, String key, String rest) {
    var cells = new ByteWriter(8).putValue(Value.of(key)).putValue(Value.of(rest));
    var writer = new FactWriter(database, 0, version);
    writer.add(index, FactRows.of("r", added, 1, cells), version);
    database.writeUnsynced(writer::writeTo);
  }

  private List<String> walk(Database database, long version) throws IOException {
    List<String> facts = new ArrayList<>();
    Holdings.walk(
        database,
        index,
        version,
        (lead, holding) -> {
          var in = new ByteReader(holding.toArray());
          Page page = requireNonNull(Holdings.read(in, index, new Value[] {lead}, false));
          for (int row = 0; row < page.rows(); row++) {
            facts.add(page.cells()[2 * row] + " " + page.cells()[2 * row + 1]);
          }
        });
    return facts;
  }
}
