package org.peerlog.peer.store.rocks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Value;

/** Short ways to write to a store and read it back. */
final class Fixtures {
  static final Duration RETENTION = Duration.ofDays(30);
  static final StoreSettings SMALL = new StoreSettings(16 << 20, true, RETENTION, 64 << 10);

  private Fixtures() {}

  static Value[] row(Object... cells) {
    return Arrays.stream(cells)
        .map(cell -> cell instanceof Number n ? Value.of(n.longValue()) : Value.of((String) cell))
        .toArray(Value[]::new);
  }

  static List<Value> fact(Object... cells) {
    return List.of(row(cells));
  }

  static Write add(String relation, List<Value[]> rows) {
    return new Write.Facts(Map.of(), Map.of(relation, rows), OptionalLong.empty());
  }

  static Write add(String relation, Value[]... rows) {
    return add(relation, List.of(rows));
  }

  static Write remove(String relation, List<Value[]> rows) {
    return new Write.Facts(Map.of(relation, rows), Map.of(), OptionalLong.empty());
  }

  static Write remove(String relation, Value[]... rows) {
    return remove(relation, List.of(rows));
  }

  static long write(Store store, Write write) {
    store.append(List.of(store.prepare(write, 1)));
    return store.lastVersion();
  }

  static long install(Store store, String rules) {
    return write(store, new Write.Rules(rules));
  }

  /** A pass of retention, at a copy that serves all that it has. */
  static void sweep(Store store, long nowMillis) {
    store.keepLogAfter(store.lastVersion());
    ((RocksStore) store).forgetOldVersions(nowMillis);
  }

  static Snapshot at(Store store, long version) {
    return ((Reading.Ready) store.snapshot(version, store.lastVersion())).snapshot();
  }

  static Snapshot latest(Store store) {
    return at(store, store.lastVersion());
  }

  static List<Index> indexes(Snapshot snapshot, String relation) {
    return requireNonNull(FactRows.declaration(snapshot.program(), relation)).indexes();
  }

  static List<List<Value>> read(Snapshot snapshot, String relation, Object... key) {
    return read(snapshot, indexes(snapshot, relation).getFirst(), row(key));
  }

  static List<List<Value>> read(Snapshot snapshot, Index index, Value[] key) {
    return rowsOf(snapshot.read(index, key), index);
  }

  static List<List<Value>> rowsOf(Page first, Index index) {
    List<List<Value>> rows = new ArrayList<>();
    int arity = index.columns().size();
    for (Page page = first; page != null; page = page.rest() == null ? null : page.rest().get()) {
      if (page.rows() > Snapshot.PAGE_ROWS) {
        throw new AssertionError("a page of " + page.rows() + " rows");
      }
      for (int row = 0; row < page.rows(); row++) {
        rows.add(List.of(Arrays.copyOfRange(page.cells(), row * arity, (row + 1) * arity)));
      }
    }
    return rows;
  }

  static void replace(Store store, Store source) {
    replace(store, source, 1000);
  }

  static void replace(Store store, Store source, int pieceBytes) {
    try (Transfer transfer = source.transfer();
        Reception reception = store.receive()) {
      send(transfer, reception, pieceBytes);
      reception.commit();
    }
  }

  static void send(Transfer transfer, Reception reception, int pieceBytes) {
    for (byte[] piece; (piece = transfer.next(pieceBytes)) != null; ) {
      reception.take(piece);
    }
  }

  /** As from a backup. */
  static void restore(Store store, Store source) throws IOException {
    try (Checkpoint checkpoint = source.checkpoint();
        Installation installation = store.install()) {
      send(checkpoint, installation);
      installation.commit();
    }
  }

  /** Each file in two pieces. */
  static void send(Checkpoint checkpoint, Installation installation) throws IOException {
    for (Path file : checkpoint.files()) {
      byte[] bytes = Files.readAllBytes(file);
      int half = bytes.length / 2;
      installation.write(file.getFileName().toString(), bytes, 0, half);
      installation.write(file.getFileName().toString(), bytes, half, bytes.length - half);
    }
  }
}
