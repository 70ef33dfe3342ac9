package org.peerlog.peer.disclosure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerlog.peer.access.TwoCopies.ACME;
import static org.peerlog.peer.access.TwoCopies.SMELT;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.engine.api.Disclosures;

class DisclosureLogTest {
  private Path folder;

  @BeforeEach
  void start(@TempDir Path scratch) {
    folder = scratch.resolve("disclosures");
  }

  @Test
  void pagesHoldEveryEntryOnceNewestFirstAcrossRestarts() throws IOException {
    for (long life = 0; life < 3; life++) {
      try (var log = open(1 << 30)) {
        record(log, life * 500, 250);
        var _ = log.read(ACME, Long.MAX_VALUE, 1);
        record(log, life * 500 + 250, 250);
      }
    }
    try (var log = open(1 << 30)) {
      for (int pageSize : new int[] {7, 250, 5000}) {
        assertThat(readAll(log, pageSize))
            .isEqualTo(
                LongStream.range(0, 1500).mapToObj(DisclosureLogTest::entry).toList().reversed());
      }
      assertThat(log.read(SMELT, Long.MAX_VALUE, 10).lines()).isEmpty();
    }
  }

  @Test
  void aLogInFormatTwoIsReadWithNoVersions() throws IOException {
    String block =
        "020000002a00000001000000000000002aef2c5b9f010000000000000000000461636d"
            + "650005736d656c74000861756469746f72300006736f757263650203";
    Path peer = Files.createDirectories(folder.resolve("acme"));
    Files.write(peer.resolve("000000007.log"), HexFormat.of().parseHex(block));
    try (var log = open(1 << 30)) {
      record(log, 1, 1);
      assertThat(readAll(log, 10))
          .containsExactly(
              entry(1),
              new Disclosed.Entry(42, 0, 0, "acme", "smelt", "auditor0", "source", 2, 3, 0));
    }
  }

  @Test
  void theLogOfAPeerThatHasBeenOnOtherNodesBeginsWithOneGap() throws IOException {
    for (long life = 0; life < 2; life++) {
      try (var log = open(1 << 30)) {
        log.noteEarlierLogs(ACME.name(), 7);
        log.noteEarlierLogs(ACME.name(), 7);
        record(log, life, 1);
      }
    }
    try (var log = open(1 << 30)) {
      assertThat(readAll(log, 10)).containsExactly(entry(1), entry(0), new Disclosed.Gap(42, 0));
    }
  }

  @Test
  void theOldestEntriesGoWhenTheBudgetIsSpent() throws IOException {
    try (var log = open(40_000)) {
      for (long batch = 0; batch < 10; batch++) {
        record(log, batch * 1000, 1000);
        var _ = log.read(ACME, Long.MAX_VALUE, 1);
      }
      assertThat(readAll(log, 1000)).hasSizeBetween(1000, 4000).startsWith(entry(9999));
    }
  }

  @Test
  void aDiskThatFailsCostsNoEntryWithoutSayingSo() throws IOException {
    Files.writeString(folder, "a file, where the folder should be");
    int recorded = 700_000;
    try (var log = open(1 << 30)) {
      record(log, 0, 1);
      var _ = log.read(ACME, Long.MAX_VALUE, 1); // The first block is now stuck.
      record(log, 1, recorded - 1);
      Files.delete(folder);

      List<Disclosed> lines = readAll(log, 1_000_000);
      assertThat(lines.getFirst()).isInstanceOf(Disclosed.Gap.class);
      long lost = ((Disclosed.Gap) lines.getFirst()).entries();
      assertThat(lines.size() - 1 + lost).isEqualTo(recorded);
      assertThat(lines.getLast()).isEqualTo(entry(0));
    }
  }

  @Test
  void aSegmentThatAFullDiskLeftEmptyIsUsedAgain() throws IOException {
    Path empty =
        Files.createFile(Files.createDirectories(folder.resolve("acme")).resolve("000000007.log"));
    try (var log = open(1 << 30)) {
      record(log, 0, 1);
      assertThat(readAll(log, 10)).containsExactly(entry(0));
    }
    assertThat(folder.resolve("acme").toFile().listFiles()).containsExactly(empty.toFile());
  }

  @Test
  void aTornBlockShowsAsAGap() throws IOException {
    try (var log = open(1 << 30)) {
      record(log, 0, 1);
      var _ = log.read(ACME, Long.MAX_VALUE, 1);
      record(log, 1, 1);
    }
    try (var file =
        FileChannel.open(folder.resolve("acme/000000001.log"), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 1);
    }
    try (var log = open(1 << 30)) {
      record(log, 2, 1);
      List<Disclosed> lines = readAll(log, 1);
      assertThat(lines).hasSize(3).startsWith(entry(2)).endsWith(entry(0));
      assertThat(lines.get(1)).isInstanceOf(Disclosed.Gap.class);
    }
  }

  @Test
  void eachCrashLeavesAGapEvenInALogThatHadNoEntryYet() throws IOException {
    try (var first = open(1 << 30);
        var second = open(1 << 30);
        var third = open(1 << 30)) {
      for (DisclosureLog life : List.of(first, second, third)) {
        life.begin(List.of(ACME.name())); // The one before has not been closed.
      }
      assertThat(readAll(third, 10))
          .containsExactly(new Disclosed.Gap(42, 0), new Disclosed.Gap(42, 0));
    }
  }

  @Test
  void aLogThatWasLostWithItsDiskBeginsWithAGap() throws IOException {
    var clock = InstantSource.fixed(Instant.ofEpochMilli(42));
    try (var log =
        new DisclosureLog(
            folder.resolve("new"),
            folder.resolve("run"),
            1 << 30,
            clock,
            new SimpleMeterRegistry())) {
      log.expectEarlierRun();
      log.begin(List.of(ACME.name()));
      assertThat(readAll(log, 10)).containsExactly(new Disclosed.Gap(42, 0));
    }
  }

  @Test
  void anOrderlyStopLeavesNoGapAndDoesNotCoverForTheNextCrash() throws IOException {
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
      record(log, 0, 1);
    }
    try (var crashed = open(1 << 30);
        var next = open(1 << 30)) {
      crashed.begin(List.of(ACME.name()));
      assertThat(readAll(crashed, 10)).containsExactly(entry(0));
      next.begin(List.of()); // The peer has been moved away, and may come back.
      assertThat(readAll(next, 10)).containsExactly(new Disclosed.Gap(42, 0), entry(0));
    }
  }

  @Test
  void theMarkOfAnEarlierRunsStopLeavesAGap() throws IOException {
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
    }
    byte[] oldMark = Files.readAllBytes(folder.resolve(".stopped"));
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
    }
    Files.write(folder.resolve(".stopped"), oldMark);

    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
      assertThat(readAll(log, 10)).containsExactly(new Disclosed.Gap(42, 0));
    }
  }

  @Test
  void aChangeOfPermissionsLeavesNoGap() throws IOException {
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
      record(log, 0, 1);
    }
    Path run = folder.resolve("run");
    var times = Files.readAttributes(run, BasicFileAttributes.class);
    assumeTrue(times.creationTime().toMillis() > 0, "this file system keeps no time of creation");
    Object changed = Files.getAttribute(run, "unix:ctime");
    while (changed.equals(Files.getAttribute(run, "unix:ctime"))) {
      Files.setPosixFilePermissions(run, PosixFilePermissions.fromString("rw-------"));
    }
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
      assertThat(readAll(log, 10)).containsExactly(entry(0));
    }
  }

  @Test
  void bothNotesOfAnEarlierRunLeaveAGapIfTheyAreCopiedBackInPlace() throws IOException {
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
    }
    byte[] oldMark = Files.readAllBytes(folder.resolve(".stopped"));
    byte[] oldRun = Files.readAllBytes(folder.resolve("run"));
    FileTime modified = Files.getLastModifiedTime(folder.resolve("run"));
    Object changed = Files.getAttribute(folder.resolve("run"), "unix:ctime");
    Path tick = folder.resolve("tick"); // The file system's clock must have moved on.
    while (changed.equals(Files.getAttribute(Files.writeString(tick, "x"), "unix:ctime"))) {
      Thread.onSpinWait();
    }
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
    }
    Files.write(folder.resolve(".stopped"), oldMark);
    Files.setLastModifiedTime(Files.write(folder.resolve("run"), oldRun), modified);

    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
      assertThat(readAll(log, 10)).containsExactly(new Disclosed.Gap(42, 0));
    }
  }

  @Test
  void aStopThatCannotWriteItsEntriesLeavesAGap() throws IOException {
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
      Files.writeString(folder.resolve("acme"), "a file, where the folder should be");
      record(log, 0, 1);
    }
    Files.delete(folder.resolve("acme"));
    try (var log = open(1 << 30)) {
      log.begin(List.of(ACME.name()));
      assertThat(readAll(log, 10)).containsExactly(new Disclosed.Gap(42, 0));
    }
  }

  private DisclosureLog open(long budgetBytes) {
    var clock = InstantSource.fixed(Instant.ofEpochMilli(42));
    return new DisclosureLog(
        folder, folder.resolve("run"), budgetBytes, clock, new SimpleMeterRegistry());
  }

  private static void record(DisclosureLog log, long first, int count) {
    for (long n = first; n < first + count; n++) {
      log.record(
          new Disclosures.Disclosure(
              n, ACME, n % 5, ACME, SMELT, "auditor" + n % 3, "source", n % 7, n, n % 7 / 2));
    }
  }

  private static Disclosed entry(long n) {
    return new Disclosed.Entry(
        42, n, n % 5, "acme", "smelt", "auditor" + n % 3, "source", n % 7, n, n % 7 / 2);
  }

  private static List<Disclosed> readAll(DisclosureLog log, int pageSize) throws IOException {
    var lines = new ArrayList<Disclosed>();
    for (Long before = Long.MAX_VALUE; before != null; ) {
      Disclosed.Page page = log.read(ACME, before, pageSize);
      assertThat(page.lines().size()).isLessThanOrEqualTo(pageSize);
      lines.addAll(page.lines());
      before = page.next();
    }
    return lines;
  }
}
