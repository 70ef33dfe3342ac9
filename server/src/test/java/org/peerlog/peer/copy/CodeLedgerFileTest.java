package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.replication.CodeLedger;
import org.peerlog.peer.replication.CodeLedger.Code;
import org.peerlog.peer.replication.Position;

class CodeLedgerFileTest {
  @TempDir Path folder;

  @Test
  void itKeepsWhatAListKeepsAndNotMuchMore() {
    var random = new SplittableRandom(1);
    var wanted = new ArrayList<Code>();
    long version = 0;
    long oldest = 0;
    try (var ledger = new CodeLedgerFile(folder, "acme")) {
      for (int step = 0; step < 3000; step++) {
        switch (random.nextInt(20)) {
          case 0 -> restart(ledger);
          case 1 -> {
            long last = Math.max(oldest, version - random.nextInt(4));
            ledger.removeLastWhile(code -> code.place().version() > last);
            wanted.removeIf(code -> code.place().version() > last);
          }
          case 2 -> oldest = Math.max(oldest, version - 30);
          default -> {
            wanted.add(new Code(new Position(++version, random.nextLong()), random.nextLong()));
            ledger.add(wanted.getLast());
            ledger.removeBefore(oldest);
          }
        }
        long from = oldest;
        wanted.removeIf(code -> code.place().version() < from);
        assertThat(all(ledger))
            .filteredOn(code -> code.place().version() >= from)
            .isEqualTo(wanted);
      }
      assertThat(all(ledger)).hasSizeLessThan(300);
      assertThat(ledger.last()).isEqualTo(wanted.getLast());
    }
  }

  @Test
  void aDamagedOrTornRecordCountsAsNone() throws IOException {
    var codes = new ArrayList<Code>();
    try (var ledger = new CodeLedgerFile(folder, "acme")) {
      for (int version = 1; version <= 4; version++) {
        codes.add(new Code(new Position(version, 1), version));
        ledger.add(codes.getLast());
      }
    }
    byte[] bytes = Files.readAllBytes(folder.resolve("acme"));
    bytes[bytes.length / 4 + 16] ^= 1;
    Files.write(folder.resolve("acme"), Arrays.copyOf(bytes, bytes.length - 1));

    try (var ledger = new CodeLedgerFile(folder, "acme")) {
      ledger.add(codes.get(3));
      assertThat(all(ledger)).containsExactly(codes.get(0), codes.get(2), codes.get(3));
    }
  }

  /** It opens its file again at the next call. */
  private static void restart(CodeLedgerFile ledger) {
    ledger.close();
  }

  private static List<Code> all(CodeLedger ledger) {
    var codes = new ArrayList<Code>();
    ledger.forEach(codes::add);
    return codes;
  }
}
