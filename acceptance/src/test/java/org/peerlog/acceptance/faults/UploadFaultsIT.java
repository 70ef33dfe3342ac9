package org.peerlog.acceptance.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.faults.load.Patience;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;

/**
 * Each file is struck while it is on its way, with some rows received and a reader at each copy.
 * Its bytes stop inside a row's last number, so that half a row would pass for a whole one.
 */
@Tag("long")
class UploadFaultsIT {
  private static final String PEER = "p0";
  private static final int ROWS = 120_000;
  private static final int STRUCK_AT_ROW = 80_000;
  private static final Duration PAUSE = Duration.ofSeconds(3);

  private record Sight(int file, long version) {}

  /** How many rows each version was seen to hold, by anyone at any time. */
  private final Map<Sight, Integer> seen = new ConcurrentHashMap<>();

  private volatile int currentFile;
  private volatile boolean isOver;

  @Test
  void anInterruptedUploadSavesAllOrNothingAndCanBeSentAgain(
      @TempDir(cleanup = ON_SUCCESS) Path scratch) throws Exception {
    try (var cluster = LocalCluster.start(scratch, List.of(PEER), 2);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      PeerClient owner = cluster.owner(PEER);
      owner.installRules(".decl item(file: int, note: text, n: int).");
      var faults = new LinkedHashMap<String, Fault>();
      faults.put("primary killed", cluster.primaryOf(PEER)::kill);
      faults.put("replica killed", cluster.replicaOf(PEER)::kill);
      faults.put("primary paused", cluster.primaryOf(PEER)::pause);
      faults.put("replica paused", cluster.replicaOf(PEER)::pause);
      faults.put("primary wiped", cluster.primaryOf(PEER)::wipe);
      List<Future<Integer>> readers =
          owner.eachCopy().stream().map(copy -> threads.submit(() -> keepReading(copy))).toList();
      try {
        int files = 0;
        for (var fault : faults.entrySet()) {
          currentFile = ++files;
          strike(cluster, threads, fault.getKey(), fault.getValue());
        }
      } finally {
        isOver = true;
      }
      for (Future<Integer> reader : readers) {
        int answers = reader.get();
        System.out.println("a reader checked " + answers + " answers");
        assertThat(answers).isPositive();
      }
      for (PeerClient copy : owner.eachCopy()) {
        for (int file = 1; file <= currentFile; file++) {
          assertThat(check(file, copy.ask(rowsOf(file)))).isEqualTo(ROWS);
        }
      }
    }
  }

  private void strike(LocalCluster cluster, ExecutorService threads, String name, Fault fault)
      throws Exception {
    int file = currentFile;
    PeerClient owner = cluster.owner(PEER);
    var struck = new CompletableFuture<Boolean>();
    Future<Long> upload = threads.submit(() -> rowsAcknowledged(owner, file, struck));
    try {
      PeerClient primary = owner.eachCopy().getFirst();
      Patience.until(
          "half has arrived", () -> primary.get("/load").at("/loads/0/done").asInt() > ROWS / 2);
      fault.inject();
    } finally {
      struck.complete(true);
    }
    Patience.pause(name.endsWith("paused") ? PAUSE : Duration.ZERO);
    for (var node : cluster.nodes()) {
      if (node.isRunning()) {
        node.resume();
      }
    }
    long acknowledged = upload.get(2, TimeUnit.MINUTES);
    cluster.up();
    Patience.until("writes resume", () -> owner.write(new Changes()) > 0);
    for (PeerClient copy : owner.eachCopy()) {
      int held = check(file, copy.ask(rowsOf(file)));
      System.out.printf("%s: %d rows acknowledged, %d held%n", name, acknowledged, held);
      assertThat((long) held).as(name).isGreaterThanOrEqualTo(acknowledged);
    }
    PeerClient.Loaded again = owner.load("item", () -> csv(file, struck));
    assertThat(again.rows()).isEqualTo(ROWS);
    for (PeerClient copy : owner.eachCopy()) {
      assertThat(check(file, copy.ask(rowsOf(file)))).as(name).isEqualTo(ROWS);
    }
    seen.forEach((sight, _) -> recheck(owner, file, sight));
  }

  /** A version that was seen during the fault must hold the same rows after it. */
  private void recheck(PeerClient owner, int file, Sight sight) {
    if (sight.file() == file) {
      Query then = Query.of(rowsOf(file)).asOf(Map.of(PEER, sight.version()));
      Patience.until(sight + " is read again", () -> check(file, owner.ask(then)) >= 0);
    }
  }

  private static long rowsAcknowledged(
      PeerClient owner, int file, CompletableFuture<Boolean> struck) {
    try {
      assertThat(owner.load("item", () -> csv(file, struck)).rows()).isEqualTo(ROWS);
      return ROWS;
    } catch (RefusedException e) {
      assertThat(e.status()).as(e.getMessage()).isEqualTo(503);
      return e.rowsSaved().orElse(0);
    } catch (IOException _) {
      return 0;
    }
  }

  private int keepReading(PeerClient copy) throws IOException {
    int answers = 0;
    while (!isOver) {
      int file = currentFile;
      Answer answer = copy.ask(rowsOf(file));
      if (answer.outcome() instanceof Outcome.Complete) {
        check(file, answer);
        answers++;
      }
      Patience.pause(Duration.ofMillis(20));
    }
    return answers;
  }

  /** The answer must be none of the file's rows, or all of them, each once. Says how many. */
  private int check(int file, Answer answer) throws IOException {
    long version = answer.requireComplete().versions().getOrDefault(PEER, -1L);
    var numbers = new BitSet();
    for (List<Object> row : answer.rows()) {
      int n = Math.toIntExact((Long) row.get(1));
      if (!row.get(0).equals(note(n))) {
        throw new AssertionError(row + " is not in file " + file);
      }
      numbers.set(n);
    }
    int count = answer.rows().size();
    assertThat(count).isIn(0, ROWS);
    assertThat(numbers.nextClearBit(0)).as("rows without a gap or a repeat").isEqualTo(count);
    assertThat(seen.computeIfAbsent(new Sight(file, version), _ -> count))
        .as("the rows of file %d at version %d", file, version)
        .isEqualTo(count);
    return count;
  }

  private static String rowsOf(int file) {
    return "?- item(" + file + ", Note, N).";
  }

  private static String note(int n) {
    return "é,\n" + n;
  }

  /** The rest of the file follows only once the fault has struck. */
  private static InputStream csv(int file, CompletableFuture<Boolean> struck) {
    var text = new StringBuilder("file,note,n\n");
    int cut = 0;
    for (int n = 0; n < ROWS; n++) {
      text.append(file).append(",\"").append(note(n)).append("\",").append(n).append('\n');
      cut = n == STRUCK_AT_ROW ? text.length() - 3 : cut;
    }
    InputStream gate =
        new InputStream() {
          @Override
          public int read() {
            struck.join();
            return -1;
          }

          @Override
          public int read(byte[] bytes, int offset, int length) {
            return read();
          }
        };
    return new SequenceInputStream(
        new SequenceInputStream(bytes(text.substring(0, cut)), gate), bytes(text.substring(cut)));
  }

  private static InputStream bytes(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
