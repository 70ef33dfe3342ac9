package org.peerlog.acceptance.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.acceptance.harness.Shim;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;

/**
 * A full disk, a failed sync or corrupt data stops the copy with a clear message, and never yields
 * an answer or an acknowledgement that is wrong. Node 0 has the primary. No test needs root.
 */
class BadDiskIT {
  private static final String PEER = "acme";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path scratch;
  private final LocalCluster cluster;

  BadDiskIT(@TempDir Path scratch) throws Exception {
    this.scratch = scratch.toRealPath();
    this.cluster = LocalCluster.init(this.scratch, List.of(PEER), 2);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aFailedSyncAtTheReplicaIsNeverAcknowledged() throws Exception {
    aDiskThatFailsStopsItsCopyAndLosesNothing(
        "failing", 1, Ledger.SMALL, "could not be read or written", true);
  }

  @ParameterizedTest(name = "node {1} is {0} under a write of {2} rows; it is killed: {4}")
  @Tag("long")
  @CsvSource({
    "failing, 0, 1, could not be read or written, true",
    "failing, 1, 5000, could not be read or written, true",
    "full, 0, 5000, the disk is full, true",
    "full, 1, 1, the disk is full, true",
    "full, 0, 5000, the disk is full, false",
    "full, 1, 1, the disk is full, false",
  })
  void aDiskThatFailsStopsItsCopyAndLosesNothing(
      String fault, int bad, int rows, String reason, boolean isKilled) throws Exception {
    LocalNode node = cluster.node(bad);
    node.setEnvironment("LD_PRELOAD", compileShim().toString());
    node.setEnvironment("BAD_DISK", node.data().toString());
    Ledger ledger = startAndWrite();

    Path trigger = Files.createFile(Path.of(node.data() + "." + fault));
    expectRefusal(ledger, rows);
    awaitStopped(bad, reason);
    if (!fault.equals("full")) { // With room, the copy would start again.
      Files.delete(trigger);
    }
    expectRefusal(ledger, Ledger.SMALL); // A sync that works now says nothing of the one before.
    assertThat(ledger.check(copy(1 - bad))).isTrue();
    assertThat(ledger.check(copy(bad))).as("a stopped copy answers").isFalse();

    cluster.node(1 - bad).wipe(); // So all that was acknowledged must be on the disk that failed.
    if (isKilled) {
      node.kill();
    }
    Files.deleteIfExists(trigger);
    recover(ledger);
  }

  /** Equal disks fill together. Here the kernel itself refuses, and may write part of a record. */
  @Test
  @Tag("long")
  void bothDisksRunOutOfRoom() throws Exception {
    assumeTrue(isInstalled("prlimit"));
    Ledger ledger = startAndWrite();
    for (LocalNode node : cluster.nodes()) {
      Launcher.run(new ProcessBuilder("prlimit", "--pid=" + node.pid(), "--fsize=400000"))
          .expect(0);
    }
    assertThatThrownBy(
            () -> {
              for (int round = 0; round < 100; round++) {
                ledger.write(Ledger.SMALL);
                ledger.write(Ledger.LARGE);
              }
            })
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.status()).isEqualTo(503));
    awaitStopped(0, "File too large");
    assertThat(ledger.check(copy(0))).as("a stopped copy answers").isFalse();
    ledger.check(copy(1));

    cluster.nodes().forEach(LocalNode::kill);
    recover(ledger);
  }

  @Test
  @Tag("long")
  void aCopyWithADamagedTableIsRebuiltWithNoOperator() throws Exception {
    Ledger ledger = startAndWrite();
    try (InputStream backup = copy(0).backup()) { // Moves all the facts into tables.
      backup.transferTo(OutputStream.nullOutputStream());
    }
    LocalNode node = cluster.node(0);
    node.stop();
    flipBytesIn(node, ".sst");
    node.start();

    await(
        () -> {
          // The node may log the damage before it listens, so its status is asked only after this.
          boolean answers = ledger.check(copy(0));
          assertThat(ledger.check(copy(1))).isTrue();
          return answers && node.log().contains("is corrupt") && copy(0).status().isServing();
        });
    assertThat(ledger.check(copy(0))).isTrue();
    assertThat(node.data().resolve("peers").resolve(PEER).resolve("damaged")).isNotEmptyDirectory();

    cluster.node(1).wipe(); // So all that was acknowledged must be in the copy that was rebuilt.
    recover(ledger);
  }

  /** Whether the store is set aside or only loses its end, the partner makes it good. */
  @Test
  @Tag("long")
  void damagedLogsLookLikeAnOldDisk() throws Exception {
    Ledger ledger = startAndWrite();
    cluster.nodes().forEach(LocalNode::kill);
    flipBytesIn(cluster.node(0), "db/[0-9]+.log");
    cluster.node(0).start();
    await(
        () -> reasonOf(0).contains("waiting for the other copy") || reasonOf(0).contains("reach"));
    assertThat(ledger.check(copy(0))).isFalse();
    recover(ledger);
  }

  private Ledger startAndWrite() throws Exception {
    cluster.up();
    var ledger = new Ledger(cluster.owner(PEER));
    for (int write = 0; write < 20; write++) {
      ledger.write(write % 8 == 4 ? Ledger.LARGE : Ledger.SMALL);
    }
    return ledger;
  }

  private void recover(Ledger ledger) throws Exception {
    cluster.up();
    assertThat(ledger.check(copy(0))).isTrue();
    ledger.write(Ledger.SMALL);
    assertThat(ledger.check(copy(1))).isTrue();
  }

  private static void expectRefusal(Ledger ledger, int rows) {
    assertThatThrownBy(() -> ledger.write(rows))
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.status()).isEqualTo(503));
  }

  private void awaitStopped(int node, String reason) throws Exception {
    await(() -> copy(node).status().state().equals("stopped"));
    assertThat(reasonOf(node)).contains(reason, cluster.node(node).data().toString());
    await(() -> cluster.node(node).log().contains(reason));
  }

  private String reasonOf(int node) {
    try {
      return copy(node).get("/status").path("reason").asText();
    } catch (IOException starting) {
      return "";
    }
  }

  private PeerClient copy(int node) {
    return cluster.owner(PEER).eachCopy().get(node);
  }

  /** One bit in every 64 bytes of the first half of each file whose path ends so. */
  private static void flipBytesIn(LocalNode node, String ending) throws IOException {
    try (Stream<Path> all = Files.walk(node.data())) {
      List<Path> files = all.filter(file -> file.toString().matches(".*" + ending)).toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        for (int at = 63; at < bytes.length / 2; at += 64) {
          bytes[at] ^= 1;
        }
        Files.write(file, bytes);
      }
    }
  }

  private Path compileShim() throws IOException, InterruptedException {
    assumeTrue(isInstalled("cc") && Files.isDirectory(Path.of("/proc/self/fd")));
    return Shim.compile("disk/bad-disk.c", scratch);
  }

  private static boolean isInstalled(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    Instant limit = Instant.now().plus(PATIENCE);
    while (!condition.call()) {
      assertThat(Instant.now()).isBefore(limit);
      Thread.sleep(50);
    }
  }
}
