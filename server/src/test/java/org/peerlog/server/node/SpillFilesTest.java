package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.engine.collection.RowBuffer;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class SpillFilesTest {
  private static final int ROWS = 200_000;

  @Test
  void aSetThatIsLargerThanMemoryStaysExact(@TempDir Path folder) {
    try (MemoryAccount memory = account(folder)) {
      memory.allowPaging();
      var set = new RowSet(memory);
      for (int n = 0; n < 2 * ROWS; n++) {
        assertThat(set.add(0, row(n % ROWS))).isEqualTo(n < ROWS ? n : ~(n - ROWS));
      }
      for (int n = 0; n < ROWS; n++) {
        assertThat(set.row(n)).isEqualTo(row(n));
      }
    }
  }

  @Test
  void aFileThatCannotBeReadEndsItsRequestWithAnException(@TempDir Path folder) {
    try (MemoryAccount memory = account(folder)) {
      var rows = new RowBuffer(memory);
      for (int n = 0; n < 10_000; n++) {
        rows.add(row(n));
      }
      Thread.currentThread().interrupt(); // The next read then fails.
      assertThatThrownBy(() -> rows.forEach(_ -> {})).isInstanceOf(MemoryLimitException.class);
    } finally {
      var _ = Thread.interrupted();
    }
  }

  private static Row row(int n) {
    return Row.of(Value.of(n), Value.of("x".repeat(n % 400)));
  }

  private static MemoryAccount account(Path folder) {
    return new MemoryBudget(2 << 20, new SpillFiles(folder, 1 << 30)).open(new Asker(0, "a"));
  }
}
