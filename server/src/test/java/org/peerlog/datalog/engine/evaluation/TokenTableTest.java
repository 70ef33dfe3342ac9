package org.peerlog.datalog.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TokenTableTest {
  private static final int BYTES = 3 << 20;
  private static final int ROWS = BYTES / TokenTable.ROW_BYTES;

  private final TokenTable table = new TokenTable(BYTES);

  @Test
  void itGrowsWithItsRowsAndKeepsNearlyAllUntilItIsThreeQuartersFull() {
    put(0, 1000, true);
    assertThat(table.bytes()).isLessThan(BYTES / 10);
    put(1000, ROWS * 3 / 4, true);

    assertThat(shareKept(0, ROWS * 3 / 4)).isGreaterThan(0.99);
  }

  @Test
  void noFloodOfShortWalksTakesTheRowsOfLongOnesOrPassesTheBudget() {
    put(0, ROWS / 2, true);
    put(ROWS, 6 * ROWS - 1000, false);
    put(6 * ROWS - 1000, 6 * ROWS, false);

    assertThat(shareKept(0, ROWS / 2)).isGreaterThan(0.99);
    assertThat(shareKept(6 * ROWS - 1000, 6 * ROWS)).isGreaterThan(0.95);
    assertThat(table.bytes()).isEqualTo(BYTES);
  }

  @Test
  void rowsThatNobodyUsesMakeRoomForThoseOfNewRules() {
    put(0, 2 * ROWS, true);
    put(2 * ROWS, 2 * ROWS + ROWS / 2, true);

    assertThat(shareKept(2 * ROWS, 2 * ROWS + ROWS / 2)).isGreaterThan(0.99);
  }

  private void put(long from, long to, boolean isLong) {
    LongStream.range(from, to).parallel().forEach(n -> table.put(hash(n), isLong, entry(n)));
  }

  private double shareKept(long from, long to) {
    return (double) LongStream.range(from, to).parallel().filter(this::has).count() / (to - from);
  }

  /** What it finds must be a whole row, though it may be another's. */
  private boolean has(long n) {
    var found = new TokenTable.Entry();
    if (!table.get(hash(n), /* isLong= */ false, found)) {
      return false;
    }
    assertThat(fields(found)).isEqualTo(fields(entry(found.tokenHigh)));
    return found.tokenHigh == n;
  }

  private static long[] fields(TokenTable.Entry of) {
    return new long[] {of.tokenLow, of.version, of.firstDay, of.lastDay, of.summary};
  }

  private static TokenTable.Entry entry(long n) {
    var entry = new TokenTable.Entry();
    entry.tokenHigh = n;
    entry.tokenLow = hash(~n);
    entry.version = hash(n + 1) & TokenTable.LAST_VERSION;
    entry.firstDay = (int) hash(n + 2) & TokenTable.LAST_DAY;
    entry.lastDay = (int) hash(n + 3) & TokenTable.LAST_DAY;
    entry.summary = (int) hash(n + 4) & 0xFFFF;
    return entry;
  }

  private static long hash(long n) {
    return HashCommon.murmurHash3(n + 1);
  }
}
