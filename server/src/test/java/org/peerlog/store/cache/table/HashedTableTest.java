package org.peerlog.store.cache.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;

class HashedTableTest {
  /** Enough to spill, and for some keys to have the same hash. */
  private static final int KEYS = 400_000;

  private static final int COLUMNS = 3;

  @ParameterizedTest(name = "{0} MiB of heap")
  @ValueSource(longs = {0, 10, 100})
  void everyValueIsFoundAndNothingElse(long mebibytes, @TempDir Path folder) throws IOException {
    var room = new HeapBudget(mebibytes << 20);
    try (TableBuilder builder = filled(KEYS, room, folder);
        HashedTable table = builder.build(() -> {})) {
      assertThat(table.fileBytes() > 0).isEqualTo(mebibytes < 100);
      assertThat(table.heapBytes()).isLessThan((mebibytes + 1) << 20);
      int wrong = 0;
      for (int key = 0; key < KEYS + 1000; key++) {
        for (int column = 0; column < COLUMNS; column++) {
          String found = find(table, key, column);
          boolean present = key < KEYS && has(key, column);
          wrong += (present ? value(key, column).equals(found) : found == null) ? 0 : 1;
        }
      }
      assertThat(wrong).isZero();
    }
    assertThat(room.freeBytes()).isEqualTo(mebibytes << 20);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aBuildThatIsCalledOffLeavesNothing(@TempDir Path folder) throws IOException {
    var room = new HeapBudget(6 << 20);
    var turns = new int[1];
    try (TableBuilder builder = filled(KEYS, room, folder)) {
      assertThat(folder).isNotEmptyDirectory();
      Runnable impatient =
          () -> {
            if (++turns[0] == 4) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(() -> builder.build(impatient)).isInstanceOf(CancellationException.class);
    }
    assertThat(room.freeBytes()).isEqualTo(6 << 20);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDamagedFileIsAnErrorAndNeverAnAbsence(@TempDir Path folder) throws IOException {
    try (TableBuilder builder = filled(100, new HeapBudget(0), folder);
        HashedTable table = builder.build(() -> {});
        Stream<Path> files = Files.list(folder)) {
      Files.write(files.findFirst().orElseThrow(), new byte[(int) table.fileBytes()]);
      assertThatThrownBy(() -> find(table, 1, 0)).hasMessageContaining("bad checksum");
    }
  }

  private static TableBuilder filled(int keys, HeapBudget room, Path folder) throws IOException {
    var builder = new TableBuilder(30L * keys, room, folder);
    for (int column = 0; column < COLUMNS; column++) {
      for (int key = 0; key < keys; key++) {
        if (has(key, column)) {
          builder.add(bytes(key), column, new ByteWriter(32).putString(value(key, column)));
        }
      }
    }
    return builder;
  }

  private static @Nullable String find(HashedTable table, int key, int column) throws IOException {
    ByteReader hit = table.find(HashedTable.hash(bytes(key)), bytes(key), column);
    return hit == null ? null : hit.getString();
  }

  private static boolean has(int key, int column) {
    return (key >> column & 1) == 1;
  }

  private static byte[] bytes(int key) {
    return ("key-" + key).getBytes(UTF_8);
  }

  private static String value(int key, int column) {
    return "column " + column + " of " + key;
  }
}
