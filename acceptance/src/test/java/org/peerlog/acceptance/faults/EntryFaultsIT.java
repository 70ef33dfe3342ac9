package org.peerlog.acceptance.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.faults.load.Patience;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.Outcome;

/**
 * The node that a client asked is killed or paused in mid-answer. Every row carries a stamp from
 * another peer, which is that peer's version and keeps rising, so rows of two attempts differ.
 */
@Tag("long")
class EntryFaultsIT {
  private static final String ENTRY = "p0";
  private static final String CLOCK = "p2";
  private static final int ROWS = 100_000;
  private static final int FEW_ROWS = 3_000;
  private static final int AUDITORS = 4;

  /** Makes the answer far larger than the sockets' buffers. */
  private static final String PADDING = "x".repeat(150);

  private final AtomicLong stamp = new AtomicLong();
  private volatile boolean isOver;

  private interface Asker {
    /** Checks the answer, and returns its stamp. */
    long ask(LocalCluster cluster, Tripwire entry) throws IOException, InterruptedException;
  }

  @Test
  void aClientStartsAfreshAtTheOtherCopy(@TempDir(cleanup = ON_SUCCESS) Path scratch)
      throws Exception {
    try (var cluster = LocalCluster.start(scratch, LocalCluster.peers(4), 4);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      install(cluster, scratch);
      Future<Long> clock = threads.submit(() -> keepStamping(cluster));
      List<Future<Integer>> auditors =
          IntStream.range(0, AUDITORS)
              .mapToObj(_ -> threads.submit(() -> keepAsking(cluster)))
              .toList();
      try {
        LocalNode node = cluster.primaryOf(ENTRY);
        for (Asker asker : List.<Asker>of(EntryFaultsIT::fromJava, EntryFaultsIT::fromShell)) {
          strike(cluster, asker, node::pause);
          node.resume();
          strike(cluster, asker, node::kill);
          cluster.up();
        }
      } finally {
        isOver = true;
      }
      System.out.println("the last stamp was " + clock.get());
      for (Future<Integer> auditor : auditors) {
        int answers = auditor.get();
        System.out.println("an auditor checked " + answers + " answers");
        assertThat(answers).isPositive();
      }
    }
  }

  private void strike(LocalCluster cluster, Asker asker, Fault fault) throws Exception {
    var due = new AtomicLong(Long.MAX_VALUE);
    Fault thenTick =
        () -> {
          // The first attempt may have seen one write that is not yet acknowledged.
          due.set(stamp.get() + 2);
          Patience.until("the stamp rises", () -> stamp.get() >= due.get());
          fault.inject();
        };
    try (var entry = new Tripwire(cluster.description().peer(ENTRY).primary().url(), thenTick)) {
      long answered = asker.ask(cluster, entry);
      System.out.printf("struck at stamp %d, answered at %d%n", due.get(), answered);
      assertThat(entry.hasTripped()).isTrue();
      assertThat(answered).as("the second attempt's stamp").isGreaterThanOrEqualTo(due.get());
    }
  }

  private static long fromJava(LocalCluster cluster, Tripwire entry) throws IOException {
    Cluster.Peer peer = cluster.description().peer(ENTRY);
    var relayed = new Cluster.Node("relay", entry.url(), peer.primary().folder());
    List<Cluster.Node> copies = List.of(relayed, peer.replica());
    return check(
        cluster.description().client(ENTRY, peer.ownerToken(), copies).ask(query(ROWS)), ROWS);
  }

  private static long fromShell(LocalCluster cluster, Tripwire entry)
      throws IOException, InterruptedException {
    Cluster.Peer peer = cluster.description().peer(ENTRY);
    String urls = entry.url() + "/v1/peers/" + ENTRY + "," + peer.replica().url();
    String out =
        Launcher.run("query", "--url", urls, "--token=" + peer.ownerToken(), query(ROWS))
            .expect(0)
            .out();
    return check(
        out.lines()
            .skip(1)
            .map(line -> line.split(",", -1))
            .map(row -> List.<Object>of(Long.valueOf(row[0]), Long.valueOf(row[1]), row[2]))
            .toList(),
        ROWS);
  }

  /** Busy is an honest reply. Anything else but the exact answer is a fault. */
  private int keepAsking(LocalCluster cluster) throws IOException {
    int answers = 0;
    while (!isOver) {
      long due = stamp.get();
      Answer answer = cluster.owner(ENTRY).ask(query(FEW_ROWS));
      if (answer.outcome() instanceof Outcome.Busy busy) {
        Patience.pause(busy.retryAfter());
      } else {
        assertThat(check(answer, FEW_ROWS)).isGreaterThanOrEqualTo(due);
        answers++;
      }
    }
    return answers;
  }

  private long keepStamping(LocalCluster cluster) {
    while (!isOver) {
      Patience.until("the stamp is written", () -> tick(cluster));
      Patience.pause(Duration.ofMillis(10));
    }
    return stamp.get();
  }

  private boolean tick(LocalCluster cluster) throws IOException {
    long version = cluster.owner(CLOCK).status().version();
    var next = new Changes().remove("stamp", version).add("stamp", version + 1).ifVersion(version);
    stamp.set(cluster.owner(CLOCK).write(next));
    return true;
  }

  private static long check(Answer answer, int count) throws IOException {
    long version = answer.requireComplete().versions().getOrDefault(CLOCK, -1L);
    assertThat(check(answer.rows(), count)).isEqualTo(version);
    return version;
  }

  /** Each row must be there once, and all must have one stamp, which is returned. */
  private static long check(List<List<Object>> rows, int count) {
    assertThat(rows.size()).isEqualTo(count);
    var numbers = new BitSet();
    rows.forEach(row -> numbers.set(Math.toIntExact((Long) row.get(1))));
    assertThat(numbers.nextClearBit(0)).as("rows without a gap").isEqualTo(count);
    assertThat(rows.stream().map(row -> row.get(2)).distinct()).containsExactly(PADDING);
    assertThat(rows.stream().map(List::getFirst).distinct()).as("stamps").hasSize(1);
    return (Long) rows.getFirst().getFirst();
  }

  private static String query(int rows) {
    return "?- stamp@%s(Stamp), item(%d, N, Padding).".formatted(CLOCK, rows);
  }

  private void install(LocalCluster cluster, Path scratch) throws IOException {
    cluster.owner(CLOCK).installRules(".decl stamp(version: int). .export stamp.");
    tick(cluster);
    cluster.owner(ENTRY).installRules(".decl item(size: int, n: int, padding: text).");
    for (int size : List.of(ROWS, FEW_ROWS)) {
      String csv =
          IntStream.range(0, size)
              .mapToObj(n -> size + "," + n + "," + PADDING + "\n")
              .collect(joining("", "size,n,padding\n", ""));
      cluster.owner(ENTRY).load("item", Files.writeString(scratch.resolve("item.csv"), csv));
    }
  }
}
